# A gateway acted on a time that no majority had confirmed

**Found by** an independent test of clients' histories, with wrong clocks and suspended hosts.

**Symptoms.** A host whose clock was an hour behind started while cut off. Until a second after the partition, its gateway
flagged a fresh result `stale`, refused forecasts as too far ahead, and accepted studies that missed their deadline at
once. A host whose clocks had stood still in a suspension did the last for 3 s. With one host down and another's clock
behind, studies were published after their deadline.

**Cause.** Cluster time is fetched in the background, and falls back to the host's own clock. Deadlines of studies use the
lower bound, which was the slow clock.

**Fix.** A submission first reads the clocks of the etcd members' hosts. Unless a majority confirms the gateway's time, it
waits up to 5 s for its supervisor's correction, and then gives 503. A read of `latest` does the same if the time was never
confirmed, or precedes the publication. The [lower bound keeps advancing](cluster-time-forgot-its-bounds.md) without agreement.

**Cost.** One more round trip for each submission to a cluster of several hosts.

**Tests.** `tests/cluster/runtime/test_outdated_clock.py`, and
`test_lower_bound_keeps_up_with_one_host_down_and_another_wrong` in `test_clock.py`.

# A jump of one host's clocks made results stale on another

**Found by** the [fix of a suspended host's time](suspended-host-keeps-old-time.md), which caused it.

**Symptom.** With one of three hosts down, the wall and monotonic clocks of a second jumped ahead. Both remaining gateways flagged a new result `stale`.

**Cause.** Cluster time follows the host that is furthest ahead, because one pair of readings cannot tell its jump from the other's suspension.

**Fix.** The host that is ahead can tell. During a peer's suspension, its comparisons continue every 2 s. In a jump, it gains on every peer, between two
comparisons, just the time that it did not see elapse. It then takes the peers' time, so its deadlines and retention periods are right too.

**Cost.** Until that comparison has reached the gateways, which takes up to about 4 s, they could use the later time, which [a later fix](jumped-time-served-before-comparison.md) prevents. A jump of under 5 s is not undone.

**Limit.** If all remaining hosts are paused for the same time, and the clocks of all but one stand still, every reading equals that after a jump of this one.
Cluster time is then behind by the pause until a majority agrees, so `stale` is set late. No rule is right in both cases; this one fails in the case with more faults.

**Tests.** `test_two_of_three_hosts_regain_the_true_time_after_both_clocks_of_one_fail` in `tests/cluster/runtime/test_clock_faults.py`. The limit is the expected
failure of `test_paused_host_keeps_its_time_beside_a_suspended_one` in `test_clock.py`.

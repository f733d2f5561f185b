# A suspended or drifting host kept a wrong cluster time

**Found by** an independent test of the cluster's clocks.

**Symptom.** Of three hosts, one was suspended for 35 s and then missed one peer. As the leader it dated publications in the past, so a new
result was `stale`, and its gateway answered 503 to every submission. If its clocks gained 4 s instead, the healthy host's gateway did that.

**Cause.** Two clocks that disagree leave bounds that span both. Each host then kept its own remembered time, however far a peer's was ahead.

**Fix.** A host takes the latest time that it or an answering peer remembers, within the bounds. A suspension only delays a remembered time,
so the latest is the right one. Under drift nothing tells which is right, but both hosts have the same.

**Cost.** Until a majority agrees, timestamps and the 410 of an expired result can be early by the drift of the fastest monotonic clock.
Deletion uses the hosts' own readings, and still waits.

**Test.** `test_two_of_three_hosts_keep_one_time_after_both_clocks_of_one_have_stopped_or_drifted` in `tests/cluster/runtime/test_clock.py`.

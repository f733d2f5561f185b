# A suspended or drifting host kept a wrong cluster time

**Found by** an independent test of the cluster's clocks.

**Symptom.** Of three hosts, one was suspended for 35 s and then missed one peer. As the leader it dated publications in the past, so a new
result was `stale`, and its gateway answered 503 to every submission. If its clocks gained 4 s instead, the healthy host's gateway did that.

**Cause.** Two clocks that disagree leave bounds that span both. Each host then kept its own remembered time, however far a peer's was ahead.

**Fix.** Timestamps and ages use the latest time that the host or an answering peer remembers, within the bounds. A suspension only delays a
remembered time, so the latest is the right one. Under drift nothing tells which is right, but both hosts have the same.

**Failed attempt.** At first the host also remembered that time, and raised its lower bound to it. An independent test advanced both clocks of
one host by 2 h: batches missed their deadlines for good, and health named the healthy host. The lower bound and health now use the host's own time.

**Cost.** Until a majority agrees, timestamps and `stale` follow the monotonic clock that is furthest ahead. A peer's jump gives the same readings
as the host's own suspension, which is the more common fault; 09ab128 was right for the first and wrong for the second. The host that jumps now [corrects its own time](clock-jump-of-a-peer-sets-stale.md).
A 503 in place of the flag would send clients to the host that jumped. Using the smaller age would show an old result as fresh after a suspension.

**Test.** `test_two_of_three_hosts_keep_one_time_after_both_clocks_of_one_have_stopped_or_drifted` in `tests/cluster/runtime/test_clock.py`.

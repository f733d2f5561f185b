# A resumed host that reached no other supervisor served a stale result as fresh

**Found by** a review of the clocks' design.

**Symptom.** A host was paused with both clocks stopped, and then reached etcd but no majority of the supervisors. For some seconds, its time lacked the pause.

**Cause.** Reads need no supervisor, so a process kept its time unless a majority of them answered. Its own supervisor learned the time only in its next comparison.

**Fix.** Without that majority, the process reads the wall clocks of the storage nodes, which a result's read needs anyway. If a majority of their hosts is ahead, it waits for its supervisor's
next comparison, and answers 503 after 5 s.

**Cost.** While no majority of the supervisors answers, a read takes one more round trip, or 0.5 s more if a storage node is silent.

**Limit.** The paused host and a missing one are two of three clocks, so no majority is ahead in that case.

**Test.** `test_stale_result_is_not_fresh_on_a_resumed_host_that_reaches_no_other_supervisor` in `tests/cluster/runtime/test_outdated_clock.py`.

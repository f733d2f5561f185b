# A resumed host accepted studies after their batch's deadline

**Found by** an independent test of request histories, which suspended one of three hosts for 60 s and resumed it while another was down.

**Symptom.** Over 20 s after a deadline of 5 s, its gateway called the batch `running` and accepted its studies.

**Cause.** Timestamps [follow the peer that is ahead](suspended-host-keeps-old-time.md), and the lower bound does not. The deadlines of studies
and batches compared one with the other, so they were late by the length of the suspension.

**Fix.** Up to that lead, an age also counts the monotonic time since the process first saw the timestamp. That ends nothing early if the lead
comes from a jump of the peer's clocks.

**Limit.** Until a majority of clocks agrees, a process on that host that first sees a case late counts its deadline from then, and serves a
result for that much longer than its retention period.

**Test.** `test_deadline_ends_on_time_while_a_peers_time_is_ahead` in `tests/cluster/runtime/test_clock.py`.

# A forecast that was pending during a suspension was published after its deadline

**Found by** an independent test of request histories.

**Symptom.** A machine was suspended for 60 s. A forecast with a deadline of 20 s then became `latest`, with a latency of 1 s, and expired early by the suspension.

**Cause.** A known case's deadline followed only the monotonic clock, which had stopped. Cluster time was also up to 4 s from its correction.

**Fix.** Each read compares the deadline with the lower bound of cluster time again. A process whose wall clock has jumped ahead of its monotonic clock
uses no grid's or study's record until its supervisor has compared the clocks since.

**Cost.** After such a jump, that host's requests and solves wait for up to about 3 s. They get 503 if its supervisor does not answer.

**Tests.** `test_deadline_passes_while_the_monotonic_clock_stops_in_a_suspension` in `tests/cluster/catalog/test_deadlines.py`, and
`test_forecast_that_was_pending_during_a_suspension_is_overdue_at_the_first_read` in `tests/cluster/runtime/test_clock_faults.py`.

# A harmless contribution lost a slow interval, or its plan

**Found by** an independent test of contributions.

**Symptom.** After a fast forecast, one row that equalled the region's own value halved the usable deadline: a solve of two thirds of it was abandoned, restarted and missed. The same halved the plan's time.
After a slow forecast or none, rows that stalled the solve were never excluded.

**Cause.** `compute_attempt_timeout` inferred this interval's difficulty from the previous one, and its half was also passed on as the deadline.

**Fix.** The timeout is deleted. Rows are [excluded for a stall](../decisions/one-deadline.md#contributions) only if they change their feeder and its own residuals obstruct the solve.

**Test.** `test_stall_excludes_only_rows_that_change_their_feeder` in `tests/cluster/coordinator/test_exclusion.py`.

**Cost.** Rows that slow a solve without stalling their own feeder were not excluded, until a [new timeout](mistaken-feeders-miss-deadline.md) was added.

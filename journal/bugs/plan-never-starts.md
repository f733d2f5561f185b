# A slow grid calibrated in every interval, and never got a plan

**Found by** an independent test of limits.

**Symptom.** With a warm solve of 40% of the deadline, every forecast lacked its plan, although one calibration would have sufficed. A slow solve also took the next forecast's plan.

**Cause.** The time was checked between the calibration solve and the reduction, and a case without a reduction erased the calibration. The plan's time was reckoned from the previous solve.

**Fix.** The required solve calibrates, a case without a reduction keeps the calibration, and no duration passes from one case to the next.

**Test.** `test_advisory_rows_cost_no_interval_and_a_distant_deadline_changes_nothing` in `tests/local/test_deadline.py`.

**Cost.** A plan needs time for two solves in its own case.

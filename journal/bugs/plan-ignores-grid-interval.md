# The plan shortened the binding interval to the first offset

**Found by** an independent test of look-ahead in closed loop: with a 15-minute grid and 5-minute offsets, a battery sold the energy that its feeder needed.

**Cause.** The durations came from the offsets alone.

**Fix.** `align_advisory_intervals` rounds each offset up to a multiple of the grid's interval, which is when a case first meets it. See [the decision](../decisions/followable-plan.md).

**Test.** `test_plan_counts_a_setpoint_for_the_whole_interval_of_the_grid` in `tests/local/test_followed_plans.py`.

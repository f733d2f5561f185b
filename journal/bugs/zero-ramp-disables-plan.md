# One `ramp_mw` of 0 made the plan fail

**Found by** an independent review of the design: the warning blamed a surplus.

**Cause.** Its two ramp rows had equal limits, and so no interior.

**Fix.** After a fixed output, a ramp limit is a bound, so the unit stays fixed. Without a ramp origin, its rows are 1 kW apart. See [the decision](../decisions/followable-plan.md).

**Test.** `test_generator_that_cannot_move_leaves_a_plan` in `tests/local/test_followed_plans.py`.

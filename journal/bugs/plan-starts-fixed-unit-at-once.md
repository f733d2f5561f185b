# The plan started a unit with a fixed output at full power

**Found by** an independent test of look-ahead in closed loop: two intervals were `infeasible`, by 16 and 6 MW.

**Cause.** The plan's own rule for starts required `Pmin` below `Pmax`.

**Fix.** It uses `compute_reachable_range`. A unit that returns after a long advisory interval also gets only one interval's ramp. See [the decision](../decisions/followable-plan.md).

**Test.** `test_slow_unit_covers_the_start_of_a_unit_with_a_fixed_output` in `tests/local/test_followed_plans.py`.

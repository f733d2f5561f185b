# The plan curtailed a cheap unit before its maximum fell

**Found by** an independent test of look-ahead in closed loop: 2,116 $ instead of 1,066 $.

**Cause.** The plan widened a ramp only to the gap from the lowest reachable output, which forced the steepest descent. In a binding interval, a maximum takes precedence over the ramp limit.

**Fix.** Both take their ranges from `compute_reachable_range`. The plan widens the ramp to the step that this rule forces from the highest output. That is a relaxation: it also lets the unit end below its maximum. If the plan does so and no other unit has the room, it is solved again with that ramp limit. See [the decision](../decisions/followable-plan.md).

**Test.** `test_generator_is_not_curtailed_before_its_maximum_falls` and `test_generator_ramps_early_to_end_below_its_falling_maximum` in `tests/local/test_followed_plans.py`.

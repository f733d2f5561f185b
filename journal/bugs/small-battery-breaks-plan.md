# A battery that was too small for its duty cost the grid its plan

**Found by** an independent test of look-ahead in closed loop: four plans did not converge.

**Cause.** The duty needed a full battery, and the rounded corner of the capacity's rows underestimates the room.

**Fix.** The capacity is widened by that error. That alone did not converge, since the whole schedule was then confined to 5e-7 pu. So the duties of such a battery are also lowered by 0.2% of its power. See [the decision](../decisions/followable-plan.md).

**Test.** `test_battery_that_is_too_small_for_its_duty_stays_full` in `tests/local/test_followed_plans.py`.

# An operator's mistaken advisory row cost the region its next interval

**Found by** an independent test of the changed look-ahead: 20 MW for a load of 20 kW reversed a slow unit's ramp.

**Cause.** No advisory load was compared with what its feeder can carry.

**Fix.** A load of three times the present one and the model's gets a power flow. Without a solution, or with hard limits and twice a rating or 0.8 pu, the plan keeps the preceding load, and warns.

**Open.** A wrong row that the feeder could carry is a forecast error like any other, and can still cost an interval.
A second test showed that for any load with a power flow under `[emergency_limits]`, and for 180% of a hard rating. A lower threshold was not tried:
the reduction cannot tell a contributed row from the region's own, and an as-found feeder really carries such loads. `test_plan_ignores_any_load_beyond_the_limits_of_its_feeder` is an expected failure.

**Test.** `test_plan_ignores_a_load_that_its_feeder_cannot_carry` in `tests/local/test_followed_plans.py`.

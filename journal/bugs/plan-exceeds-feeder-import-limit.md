# A plan curtailed more PV than its feeder can import

**Found by** an independent test of the changed look-ahead: a slow unit ramped down too little, and the interval had a surplus of 0.95 MW.

**Cause.** Only batteries had a lowest output from their feeder's limits.

**Fix.** `limit_curtailment` gives the other DERs theirs, with the batteries at their lowest. Like the limit on export, it costs a power flow per feeder, and applies only with ramp limits and without `[emergency_limits]`.

**Test.** `test_plan_curtails_no_more_than_its_feeder_can_import` in `tests/local/test_followed_plans.py`.

# An operator's mistaken advisory row costs the region its next interval

**Found by** an independent test of the changed look-ahead: 20 MW for a load of 20 kW reversed a slow unit's ramp. b9ffad89 has it too.

**Cause.** No advisory load is compared with what its feeder can carry.

**Failed attempt** (2517a652, reverted). A load of three times the usual one got a power flow with all DERs at full power. Without a solution, or at twice a rating, the plan kept the preceding load.
Two independent tests then found that it ignored the region's own correct loads: beside a large curtailable PV system, which lost an interval, and where `[shortage]` serves a part,
which shed 22 MW instead of 15. It also still believed a load at 180% of a rating, and any with emergency limits.

**Open.** The check must apply only to contributed rows, and must ask whether any dispatch of the DERs carries the load.

**Tests.** `test_plan_ignores_any_load_beyond_the_limits_of_its_feeder` is an expected failure, and `test_plan_prepares_for_a_large_load_beside_a_curtailable_pv_system` guards against that attempt.

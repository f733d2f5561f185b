# An operator's mistaken advisory row costs the region its next interval

**Found by** an independent test of the changed look-ahead: 20 MW for a load of 20 kW reversed a slow unit's ramp. b9ffad89 has it too.

**Cause.** No advisory load is compared with what its feeder can carry.

**Failed attempt** (2517a652, reverted). A load of three times the usual one got a power flow with all DERs at full power. Without a solution, or at twice a rating, the plan kept the preceding load.
Two independent tests then found that it ignored the region's own correct loads: beside a large curtailable PV system, which lost an interval, and where `[shortage]` serves a part,
which shed 22 MW instead of 15. It also still believed a load at 180% of a rating, and any with emergency limits.

**Fix, for hard limits.** The leader solves a contributed feeder alone with its largest advisory loads, with free DERs, devices and bus voltage. Where that is infeasible and the region's rows are not, the plan takes the region's.
That is what the interval will have, because such rows are then excluded. Excluding the whole contribution now was rejected: a true forecast of an overload would cost the operator its correct binding rows until then.

**Cost.** One standalone solve for each contributed feeder whose load rises by over a quarter, and two for each ignored interval.

**Open.** With emergency limits or `[shortage]` any load is published, so none can be called mistaken. Nor can one that the feeder carries.

**Tests.** `tests/service/test_contributed_advisory_loads.py`. `test_plan_ignores_any_load_beyond_the_limits_of_its_feeder` remains an expected failure; its loads are in the region's own table.

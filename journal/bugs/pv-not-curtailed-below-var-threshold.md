# A PV system with `%PminNoVars` is not curtailed below that threshold (open)

**Found by** a review of the known limits.

**Symptom.** With `%PminNoVars=30` and an offer of 500 $/MWh, a system of 1,000 kW runs at 300 kW instead of 0.

**Cause.** The inverter can deliver any P without Q, or P above the threshold with Q. That set is not convex, and the solver gets only
the second part.

**Attempt.** With the first part instead, that system is curtailed to 0. But a feeder whose voltage needs such a system's Q
becomes `infeasible`, 0.019 pu below its voltage limit. Which part is better depends on the solution's prices, so no rule
before the solve can choose. A fix needs a discrete choice for each inverter, as there is for capacitors.

**Test.** `test_pv_system_is_curtailed_below_its_threshold_of_reactive_power` in `tests/formats/opendss/test_known_issues.py` is expected to fail.

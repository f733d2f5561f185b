# A battery's setpoint overshot its plan

**Found by** an independent test of look-ahead in closed loop: 1,367 kW instead of 1,079 kW, and a later interval was `infeasible`.

**Cause.** A battery had only an offer, which rested on the last result's loss factor.

**Fix.** Its terms have `plan_p_max_mw`, which keeps the energy for its later floors and hard duties, and for the output that the generators' headroom cannot replace. See [the decision](../decisions/followable-plan.md).

**Test.** `test_battery_has_the_energy_for_the_whole_peak_of_its_feeder` in `tests/local/test_followed_plans.py`.

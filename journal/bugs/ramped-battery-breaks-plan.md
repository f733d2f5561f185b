# A battery with a ramp limit made the whole plan infeasible

**Found by** an independent test of look-ahead in closed loop: four plans were lost, and then an interval.

**Cause.** Its ramp rows and its energy rows were each made feasible without regard to the other.

**Fix.** `trace_safest_schedule` follows the binding interval's rule, by which the energy overrides the ramp limit. Every limit of the battery is widened until that schedule is strictly within it. A first version kept 1% of the energy in that schedule, which the binding interval spends, and lost the interval by 0.04 MW. See [the decision](../decisions/followable-plan.md).

**Test.** `test_slow_unit_covers_a_battery_whose_energy_overrides_its_ramp` in `tests/local/test_followed_plans.py`.

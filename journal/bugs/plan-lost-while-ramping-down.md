# A ramp-down made its own next plan infeasible

**Found by** an independent test of look-ahead in closed loop: the cheap unit ramped down for a lighter load, then lost its plan, ramped up again, and five intervals were `infeasible`.

**Cause.** The plan used the whole ramp limit. The binding setpoint follows an offer, and ended a few kW above it. The next plan had no slack for that surplus.

**Fix.** Advisory ramps keep a margin, and a plan that fails is solved with priced imbalances. See [the decision](../decisions/followable-plan.md).

**Test.** `test_generator_ramps_down_in_time` in `tests/local/test_followed_plans.py`.

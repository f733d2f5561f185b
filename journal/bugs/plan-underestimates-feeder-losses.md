# The plan ramped 0.025 MW too little for a feeder's peak

**Found by** an independent test of look-ahead in closed loop: the interval was `infeasible`.

**Cause.** The calibrated losses were scaled linearly with the load, and the plan had no margin.

**Fix.** They are quadratic, and the ramps keep a margin for each change of a feeder's net load. See [the decision](../decisions/followable-plan.md).

**Test.** `test_ramp_allows_for_the_later_losses_of_a_feeder` in `tests/local/test_followed_plans.py`.

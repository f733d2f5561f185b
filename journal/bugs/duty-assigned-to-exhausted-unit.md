# A small second battery made the large one run empty

**Found by** an independent test of look-ahead in closed loop: the end of the feeder's peak was `infeasible`.

**Cause.** A duty was divided without regard to energy, and the share that a unit could not deliver was discarded.

**Fix.** `assign_duties` limits such a unit to what it can deliver, and solves the feeder again, up to four times. Only feeders with several batteries and a duty pay for that. See [the decision](../decisions/followable-plan.md).

**Test.** `test_battery_has_the_energy_for_the_whole_peak_of_its_feeder` in `tests/local/test_followed_plans.py`.

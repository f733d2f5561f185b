# The plan relied on tap moves that were never made

**Found by** an independent test of look-ahead in closed loop: the battery was sold before an undervoltage, and four intervals were `infeasible`.

**Cause.** Advisory duties had each tap's whole range, although no case moves a tap for a later need.

**Fix.** Each has one interval's range from `compute_device_bounds`, with its own `setting` and `hold`. Where the tap does follow a slow rise, the battery keeps more energy than it needs. See [the decision](../decisions/followable-plan.md).

**Test.** `test_battery_has_the_energy_for_the_whole_peak_of_its_feeder` in `tests/local/test_followed_plans.py`.

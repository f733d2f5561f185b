# An operator's wider limits left a tap from which no later interval was feasible

**Found by** an independent test of contributions.

**Symptom.** Every later interval of the whole region was `infeasible`.

**Cause.** The position outlasts the rows, and move limits are hard.

**Fix.** [Devices stay within reach of the region's own limits](../decisions/contributions.md#device-positions-that-earlier-rows-have-left). Contributed loads remain open.

**Test.** `test_rows_of_one_interval_do_not_fail_the_next`, `test_tap_uses_wider_limits_only_as_far_as_it_can_return`.

**Cost.** About 80 ms before the solve for each such feeder, and a parse of the region's own table. A stated position that is too far is excluded, even if it is true.

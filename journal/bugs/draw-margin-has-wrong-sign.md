# The plan's margin for a feeder's draw made a later interval infeasible

**Found by** an independent test of the changed look-ahead, as a regression of this round: a feeder's load fell while the system's rose, and the peak lacked 0.029 MW.

**Cause.** The margin enlarged each feeder's own change, whatever the direction of the system's need.

**Fix.** The estimated error has no sign. It narrows the ramps in both directions, and raises the batteries' floors.

**Test.** `test_ramp_suffices_whichever_way_a_feeder_moves` in `tests/local/test_followed_plans.py`.

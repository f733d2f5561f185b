# The passes of a 200-bus grid spent their whole work limit

**Found by** the [closed-loop audit](../measurements/secure-audit.md#finds).

**Symptom.** Most intervals of two generated grids took about 190 iterations.

**Cause.** The cost was within 0.02% of its last value after about 40. The descents then asked for 0.0001%, which the gradients of that size do not reach, and began again twice.

**Fix.** The tolerance grows with the square of the size from 30 buses on. Above 150 buses, counting 20 for each feeder, there is one descent. The looser tolerance alone left 7 of 10 intervals at the limit.

**Test.** `test_passes_of_a_medium_network_end_after_one_descent`.

**Cost.** Five intervals of each grid (seeds 302 and 305) take 12-78 iterations instead of 101-206. Their costs with penalties change by -0.08% to +0.03%.

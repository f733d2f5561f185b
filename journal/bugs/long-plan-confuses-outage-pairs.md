# A long secured plan confuses the pairs of an outage and a monitor

**Found** by a review of the plan's limits, and listed as a known issue.

**Symptom.** A plan numbers the outages of all intervals together. From 2²⁰ on, as with 43 intervals of `case13659_pegase`, the two ends of a branch had the same key after such an outage.
One end then lost its row, and rows were matched with other pairs' values. No failing plan was reproduced: a plan with two parallel lines beyond that index had the right schedule.

**Cause.** A pair's key had 20 bits for the outage, because the same key, with a slot, had to fit into the 46 bits of a family's keys in a warm start.

**Fix.** Pairs are matched by a key with 32 bits for the outage. The warm start's key keeps its stored values, and wraps around within its block. Two rows can then share it, which only changes the start of one.

**Test.** `tests/solver/plan/test_long_horizons.py`. A cold plan of 48 intervals of `case13659_pegase` with 200 feeders and 750 outages converged in 46 + 31 + 25 iterations.
It took 236 s on two cores and 12 GB, of which its first run needed 3.7 GB.

**Cost.** None.

# A plan's memory was quadratic in its intervals

**Found by** an independent test of the documented limits: 200 interfaces and 96 advisory intervals took 4.1 GiB on 200 buses.

**Cause.** The members of the joined network's interfaces and reserve zones were dense arrays of all rows by all members.

Each battery and ramp also had a dense basis of all its rows by all its members, which took cubic time.

**Fix.** The members are sparse arrays. A device's rows are factored by Givens rotations from interval to interval, as in a square-root Kalman smoother.
One run each of 500 batteries on one bus, which gave the same iterations and costs:

| Intervals | CPU seconds: before; after | MiB above a plan of two intervals: before; after |
|---|---|---|
| 5 | 0.05; 0.06 | 5; 6 |
| 24 | 1.2; 0.34 | 87; 44 |
| 96 | 60; 2.5 | 714; 186 |

**Test.** `tests/solver/plan/test_plan_memory.py`.

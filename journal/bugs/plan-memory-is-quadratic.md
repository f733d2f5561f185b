# A plan's memory was quadratic in its intervals

**Found by** an independent test of the documented limits: 200 interfaces and 96 advisory intervals took 4.1 GiB on 200 buses.

**Cause.** The members of the joined network's interfaces and reserve zones were dense arrays of all rows by all members.

**Fix.** Both are sparse arrays.

**Test.** `tests/solver/plan/test_plan_memory.py`.

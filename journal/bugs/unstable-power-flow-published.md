# An unstable power flow was published

**Found by** an independent test of the solver, with random feeders beyond their loadability.

**Symptom.** With emergency limits, an overload was published at 0.18 pu. Later intervals stayed on that branch, down to 0.02 pu at nominal load.

**Cause.** A run with priced limits can converge to a lower root. Nothing tested its stability, and the result became the warm start.

**Fix.** If a load is below 0.85 pu, the release check refuses a Jacobian with a pivot of negative determinant (`voltage_stability`). A refused solution is never a warm start.

**Check.** In 965 feeder solutions on 92 random grids, the pivots agreed with the dense Jacobian's eigenvalues: 6 were unstable, and 120 were stable below 0.85 pu.

**Cost.** One more factorization for a feeder with such a load. The solver is unchanged.

**Open.** The case ends as `release check failed`: no other run or diagnosis follows. A lower root with every load above 0.85 pu needed [a further fix](unstable-power-flow-within-limits.md).

**Test.** `tests/solver/test_unstable_power_flow.py`.

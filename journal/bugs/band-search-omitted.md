# Feasible cases were published as degraded without the search of a load's band

**Found by** an independent test of the solver, after [the peak's fixes](peak-missed-its-deadline.md).

**Symptom.** A feasible forecast was degraded if it followed a deficit, or if the grid had 10,000 feeders.

**Cause.** The rescaled cost weight disabled the search, although the previous interval's prices can select that weight. A spent search budget disabled it too.

**Fix.** That weight disables it only if the solution's own prices are above `scarcity_price`. It is exempt from the budget if every feeder with an excess has a load near its band.

**Cost.** About ten iterations in those cases. At the full-scale as-found peak, at most about a quarter of the feeders with an excess have such a load, so the budget still applies.

**Test.** `tests/solver/test_interval_after_deficit.py` and `tests/solver/test_spent_search_budget.py`.

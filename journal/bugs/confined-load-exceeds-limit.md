# Confining a load exceeded a limit that could hold

**Found by** an independent test of the solver's fixes, before any release.

**Symptom.** With emergency limits, a case that can meet all normal limits was published as degraded, 1.4e-3 pu below a feeder's voltage minimum.

**Cause.** `loads_confined` kept the first side whose run converged. With priced limits, a run converges by exceeding them.

**Fix.** A reply counts the feeder's exceeded groups of limits. If that count grows, the confined feeders of the same bus try their next side, and the
cheapest attempt is kept. If the grid had no excess and that bus has no confined feeder, all confined feeders do.

**Limits.** The growth of an existing excess starts no further attempt, since every attempt is a run of the whole grid.
A feeder cannot save a confined solution, so the cheapest attempt is repeated unless it was the last.

**Test.** `test_load_moves_to_the_side_that_meets_the_normal_limits` in `tests/solver/test_load_jumps.py`.

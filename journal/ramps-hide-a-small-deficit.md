# With ramp limits, a verdict omits a small independent deficit

**Found by** an independent test of the solver.

**Symptom.** Of deficits of 200, 200 and 1 MW behind three rated branches, the verdict omits the last if `measured_p_mw` and ramp limits are set. It lists one of 5 MW.

**Open.** The cause is not traced, and no fix was attempted. `add_independent_causes` adds nothing; `_is_imbalance_persistent` is a candidate.

**Test.** `tests/solver/test_small_deficit_with_ramps.py`, an expected failure.

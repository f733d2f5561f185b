# The refinement of a direction could return NaN

**Found by** a reading of the [bus tie's fix](bus-tie.md).

**Symptom.** At a constructed iterate with both angle limits of a branch active, every entry of the refined direction was NaN, which fails the run. No whole
solve showed it: 197 networks with very short branches or narrow angle limits had 2,804 finite refinements.

**Cause.** If no variable relieves the active limits and their slacks are lost in rounding, the matrix is exactly singular. The conjugate gradient method then divides by zero.

**Fix.** Such a direction stays unrefined. No other direction changes, so there is no cost.

**Test.** `test_refined_direction_is_finite_between_opposite_active_limits` in `tests/solver/transmission/test_newton.py`.

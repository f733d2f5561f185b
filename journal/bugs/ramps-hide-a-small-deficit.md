# With ramp limits, a verdict omits a small independent deficit

**Found by** an independent test of the solver.

**Symptom.** Of deficits of 200, 200 and 1 MW behind three rated branches, the verdict omits the last if `measured_p_mw` and ramp limits are set. It lists one of 5 MW.

**Cause.** With soft branch limits, the large deficits draw more than the ramps allow. The first search therefore has 3.5 MW at every bus, which disagrees with the
further search's 1 MW. Near the lower ramp limits, that search's margin of 10% instead causes a surplus, which hides the deficit or is listed as a cause.

**Attempt.** `add_independent_causes` also accepted a size that agrees with the search with stiff branch limits, and lowered the generators' minimum outputs by its margin.
Of 80 unseen random cases, 77 then listed exactly the three buses, instead of 53. Two of 40 PGLib verdicts listed further imbalances, which may be the remainder of
the first cause. It is not included for that reason, and because no verdict was run at full scale.

**Test.** `tests/solver/test_small_deficit_with_ramps.py`, an expected failure.

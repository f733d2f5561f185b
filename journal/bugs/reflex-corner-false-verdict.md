# A case was `infeasible` although a machine had the Q beyond a reflex corner

**Found by** an independent test of the solver's fixes. 09ab128 had the false verdict for one of its two inputs.

**Symptom.** With a curve that is flat and then widens, the same constraints were published at an offer of 0 and `infeasible` at 90 $/MWh.

**Cause.** A step sees only the edge at the present P. On the flat one, nothing moves P toward the corner.

**Fix.** Before a verdict, one more search starts each machine with a reflex corner at the P of its extreme Q.

**Cost.** That search, for the verdicts of grids with such curves.

That search missed a second peak, and in a further independent test 4 of 400 feasible cases with three jagged curves.

**Second fix.** After a failure, `master/curve_branching.py` solves the case over the curves' convex hulls. If that is infeasible, the verdict holds.
Otherwise it splits each violating machine's range at its deepest reflex corner, and solves the part with the hull's dispatch first.
It stops at the first solution at which no split binds, because that is a local minimum of the whole problem, with valid prices.
A further independent test found that a verdict omitted its ramp limits, because the search without them was local. It now branches too.

**Check.** 900 random networks had one to four jagged curves, some in a unit. 29 failed without the search, and it solves 15 of them.
With the first solve made to fail, it solves all 584 of 1,200 cases that have a known feasible point, in a median of 3 further solves and at most 14.

**Cost.** A failure on a grid with such a curve takes at least one more solve, unless a feeder is infeasible by itself.
A case that the first solve publishes can still be a dearer local minimum.

**Test.** `tests/formats/powsybl/test_cgmes_reflex_corner.py` and `test_cgmes_jagged_curves.py`; `tests/solver/transmission/test_curve_branching.py`.

# A case was `infeasible` although a machine had the Q beyond a reflex corner

**Found by** an independent test of the solver's fixes. 09ab128 had the false verdict for one of its two inputs.

**Symptom.** With a curve that is flat and then widens, the same constraints were published at an offer of 0 and `infeasible` at 90 $/MWh.

**Cause.** A step sees only the edge at the present P. On the flat one, nothing moves P toward the corner.

**Fix.** Before a verdict, one more search starts each machine with a reflex corner at the P of its extreme Q.

**Cost.** That search, for the verdicts of grids with such curves.

**Open.** The search is local. It still misses the peak, 10 MW wide, of the expected failure in `tests/solver/transmission/test_units_and_polygons.py`.

**Test.** `tests/formats/powsybl/test_cgmes_reflex_corner.py`.

**Open.** In a further independent test, 4 of 400 feasible cases failed, each with three jagged curves. The cause is not traced; the diagnosis makes only
one such search. `tests/formats/powsybl/test_cgmes_jagged_curves.py` has the expected failure.

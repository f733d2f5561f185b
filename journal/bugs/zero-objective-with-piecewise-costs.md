# The release check refused an objective near zero

**Found by** an independent test of the solver.

**Symptom.** With zero offers covering the load and 30 idle units with piecewise-linear costs, the stated objective was 3e-6 $/h above the recomputed one.

**Cause.** The stated objective summed the epigraph variables, which the final barrier keeps above their curves.

**Fix.** The solver subtracts that gap from the objective that it reports. This covers reactive and DC line costs, which use the same
variables. No iterate changes, and no tolerance. Stating the verifier's own sum was rejected, since the check would then compare a value with itself.

**Test.** `test_objective_of_zero_beside_idle_units_with_piecewise_costs` in `tests/verification/test_right_results.py`.

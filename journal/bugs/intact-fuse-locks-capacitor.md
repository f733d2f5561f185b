# An intact fuse locked a capacitor

**Found by** an independent test of the feeder fixes.

**Symptom.** A feasible case was infeasible if the model solved, its `CapControl` opened a fused bank, and `states=[1]` followed.
The fuse was reported as open.

**Cause.** A trip was inferred from the final state, an open terminal with a closed step, which an edit can give too.

**Fix.** A trip is recorded only when a solution changes the bank to that state. The warning omits a terminal that a `CapControl`
opened.

**Cost.** A bank that has that state before a solution, and closes and trips within it, counts as switchable.

**Test.** `test_capacitor_that_its_control_opened_is_optimized_beside_an_intact_fuse`.

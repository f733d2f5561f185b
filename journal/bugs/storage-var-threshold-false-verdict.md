# A case that needed the Q of storage with `%PminNoVars` was `infeasible`

**Found by** a review of [the same verdict for PV systems](verdict-ignores-unsearched-choices.md).

**Symptom.** A line of 15 A to 500 kW and 500 kvar was called overloaded, although the storage unit behind it can deliver both.

**Cause.** Such a unit's deliverable set is not convex, so the solver gets only its part without Q. The certificate covers no other.

**Fix.** The model records the threshold, and the case ends as `did not converge`, naming the unit. It still has no result, which needs a discrete
choice. A stored grid needs `grid add`.

**Test.** `test_overload_that_the_reactive_power_of_storage_with_a_var_threshold_could_remove_is_no_verdict` in `tests/solver/test_verdict_causes.py`.

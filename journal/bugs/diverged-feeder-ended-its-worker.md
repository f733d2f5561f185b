# A diverged feeder ended its worker

**Found by** a change of the master's step rules, under which a seeded test of load shedding reached this path.

**Symptom.** `ValueError: cannot convert float NaN to integer` ended the solver process, instead of a rejected step.

**Cause.** After each step, a feeder with an unavoidable overload rounds its bus voltage to compare its excess with a standalone solve. A diverged iterate has no finite voltage.

**Fix.** The comparison is skipped there, so the reply reports the divergence and the master shortens the step.

**Test.** `test_diverged_iterate_has_no_avoidable_excess` in `tests/solver/test_emergency_bounds.py`.

**Cost.** None.

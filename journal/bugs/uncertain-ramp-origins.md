# A swapped or missing ramp origin let a setpoint exceed the real ramp

**Found by** a review of the documented limitations.

**Symptom.** Two unnamed units that exchanged their offers were matched as reordered, and moved 300 MW against a 10 MW ramp.
A unit without a match had no limit, with a warning.

**Cause.** Reordered rows and exchanged offers are the same file, and an unknown origin counted as no limit.

**Fix.** Such a unit must be within reach of every output that it may have had, including 0 if it may be new. If no output
is, the case fails and asks for `measured_p_mw`. Cost: after renaming running units, or reordering unnamed ones of equal
limits or costs at one bus, forecasts fail until one has the measurements or the elapsed time covers the difference. Table
versions 1 and 2 keep the earlier rule.

**Test.** `test_uncertain_ramp_origins_need_a_measurement` and the two tests after it in `tests/local/test_initial_state.py`.

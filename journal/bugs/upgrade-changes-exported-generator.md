# An upgrade changed the exported setpoint of a generator

**Found by** an independent test of the feeder fixes.

**Symptom.** A result of 09ab128 with 900 kW was exported with 500 kW.

**Cause.** The export clipped each setpoint to the present bounds, which now cap a generator at its `kW`.

**Fix.** It clips only an excess of at most 1e-4 of the DER's size.

**Test.** `test_script_keeps_a_setpoint_above_the_present_bound`.

# The observed tap of a regulator on winding 1 had no effect

**Found by** an independent test of formats. With the engine's default `winding`, the result reported the tap 1 while the real one was 1.05, and any other `setting` was refused.

**Cause.** A setting was always the tap of winding 2, which had the range 1 to 1.

**Fix.** The setting is the tap of the winding that the control moves. Only winding 2 is optimized, as before.

**Test.** `test_setting_applies_to_the_winding_that_the_control_moves`. `test_regulator_on_another_winding_cannot_move` now asserts that the device is locked, instead of an empty range.

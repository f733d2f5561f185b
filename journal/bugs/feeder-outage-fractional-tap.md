# A feeder out of service failed the release check

**Found by** an independent test of the solver.

**Symptom.** With optimized taps, a feeder that was out of service while its tap lay between two positions left the whole grid without a result.

**Cause.** The release check required a whole position, and also that an out-of-service feeder's devices have not moved.

**Fix.** Only the second, exact requirement applies to such a feeder. Fixing the device's bounds in `apply_overrides` would also
work, but the check would then depend on more code that it shares with the solver. A device that the solver holds is not affected: it takes the nearest whole position.

**Test.** `test_feeder_out_of_service_keeps_a_tap_between_two_positions` in `tests/verification/test_right_results.py`.

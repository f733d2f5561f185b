# The exported script did not reproduce four kinds of state

**Found by** an independent test of feeder models, and an earlier comparison with the engine.

**Symptom.** A replay was 0.042 pu off with an `AutoTrans` under a `RegControl`. Empty storage that was out of service drew its
idling loss. After a time series, a recloser's line was closed and a generator had no fuel. With `Set Year=1`, a `GrowthShape`
multiplied a forecast load.

**Cause.** The script relied on the engine to reach each state again, although it disables the controls and resets the mode.

**Fix.** The model stores the taps of an `AutoTrans` and the switched terminals, and the script sets them. It disables storage
without any range, refuels generators and sets `Year=0`. For a stored model without the taps it lets the controls act first.

**Cost.** A stored model that ends in a time-series mode lacks its switch states until it is added again.

**Test.** `tests/formats/opendss/test_exported_state.py`.

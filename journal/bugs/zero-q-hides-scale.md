# A reactive power of zero hid a source's scale

**Found by** an independent test of the feeders.

**Symptom.** With `*,pvsystem.*` at `scale` 0, a PV system whose own row had an offer and the permitted filler `q_mvar` 0 was dispatched at 1,000 kW.
Generators of the transmission network were affected alike.

**Cause.** The validation treated that zero as an empty cell, but the selection of each element's row did not.

**Fix.** The zero is cleared before rows are selected. This is table version 3, so that stored cases are exported and replayed as they were solved.

**Cost.** The previous release cannot read that version, so tables get version 2 until every host is upgraded.

**Test.** `test_reactive_filler_does_not_hide_a_class_scale` in `tests/formats/forecast/test_forecast.py`.

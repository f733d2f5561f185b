# A DER's measurement of nine times its rating became load

**Found by** an independent test of feeders.

**Symptom.** 3 MW for a PV system of 330 kVA doubled the feeder's load, and shed 1.3 MW.

**Cause.** Setpoints were clipped to the DER's bounds, and measurements were not checked.

**Fix.** An output beyond the rating is ignored with a warning, and the DER's estimate applies. Refusing the table would cost the
region its interval for one bad transducer.

**Test.** `test_output_beyond_a_ders_rating_is_ignored` in `tests/local/test_head_measurement.py`.

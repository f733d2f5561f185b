# A lowered voltage limit left a compensator's range too wide

**Found by** an independent test of the clients.

**Symptom.** After `voltage_min_pu` went from 0.95 to 0.85, a FACTS device was published at 95 Mvar at 0.887 pu, where it delivers 88.7.

**Cause.** The RAW and CGMES imports fixed the range at the model's lowest voltage.

**Fix.** The model stores the power of the voltage that the range follows, and the range [holds at the solved voltage](lowered-voltage-limit-false-verdict.md).

**Test.** `tests/formats/raw/test_converter_relaxed_voltage.py` and `tests/formats/powsybl/test_cgmes_compensators.py`.

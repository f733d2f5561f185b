# A lowered voltage limit left a compensator's range too wide

**Found by** an independent test of the clients.

**Symptom.** After `voltage_min_pu` went from 0.95 to 0.85, a FACTS device was published at 95 Mvar at 0.887 pu, where it delivers 88.7.

**Cause.** The RAW and CGMES imports fixed the range at the model's lowest voltage.

**Fix.** The model stores the power of the voltage that the range follows, and a forecast that lowers the limit narrows the range.

**Test.** `test_range_of_a_facts_device_follows_a_lowered_voltage_limit` in `tests/formats/raw/test_raw_equipment.py`.

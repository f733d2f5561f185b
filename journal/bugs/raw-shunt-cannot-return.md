# `in_service=true` left a shunt out of service

**Found by** an independent test of the file formats.

**Symptom.** At a bus with a reactor in service and a capacitor out of service, the row had no effect and no warning.

**Cause.** The RAW and CGMES importers drop open shunts, and the forecast was refused only if none remained.

**Fix.** The model records `has_open_shunt`, and the row is refused with the advice to give `q_mvar`. Closing all of them was
rejected: a row names a bus, so it does not say which shunt returns.

**Test.** `test_open_shunt_beside_a_closed_one_needs_the_total_to_return` in `tests/formats/raw/test_class_rows.py`, and its CGMES
counterpart.

# A Parquet duration was read as its count of seconds

**Found by** an independent test of the file formats.

**Symptom.** Offsets of 1 to 3 minutes as `timedelta64[s]` gave a horizon of 240 minutes.

**Cause.** Any type other than a number was cast to text and parsed.

**Fix.** A column declares its unit of time, to which a duration is converted; any other column refuses one. During an upgrade, a
table is refused if version 4 would read it differently.

**Test.** `test_durations_are_offsets_in_minutes` in `tests/formats/forecast/test_number_forms.py`.

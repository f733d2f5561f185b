# Future rows acted on the binding interval

**Found by** an independent test of the file formats.

**Symptom.** With a column `offset` instead of `offset_minutes`, an outage 30 minutes ahead shut the generator down at once.

**Cause.** The table of synonyms had no entry for that column.

**Fix.** `is_time_offset` recognizes such names, which table version 5 refuses. The singular `minute` and `hour` stay ignored,
because they usually are parts of a date.

**Test.** `test_other_name_of_the_offset_is_refused_unless_the_table_is_stored` in `tests/formats/forecast/test_number_forms.py`.

# The values of a column without a name were ignored silently

**Found by** an independent test of the clients, by reading.

**Symptom.** Under the header `element,p_mw,` the row `bus.2,1,5` was read as 1 MW. A column whose name had been deleted had no effect. Nothing warned.

**Cause.** Spreadsheets pad rows with empty columns and pandas writes an unnamed index, so no unnamed column was read.

**Fix.** They are read. One with values gets a warning, as an unknown column does, unless it is a first column of integers. Digits that could
be the rest of the previous column's number are refused.

**Rejected.** Refusing every such column would refuse notes beside a table.

**Cost.** In a comma-separated file, an unnamed column of integers directly after a column of integers needs a name.

**Test.** `test_unnamed_column_with_values_gets_a_warning` and the two tests after it in `tests/formats/tables/test_table.py`.

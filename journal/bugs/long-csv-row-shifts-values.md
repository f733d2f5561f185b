# A stray comma shifted a row's values

**Found by** an independent test of the feeders.

**Symptom.** An unquoted `1,5` in a row that ended in an empty cell was read as 1 MW and 5 Mvar.

**Cause.** The reader dropped surplus empty cells.

**Fix.** A long row is refused if two adjacent cells could be one number. Refusing every long row was rejected, because some programs end each row with a delimiter.
Such a file is still read if its rows are equally long and one of them has no such pair. A split number in a row that is not too long cannot be detected.

**Cost.** A table that needs the slow parser, such as one with short rows, is read once more.

**Test.** `test_bad_table_names_the_cause` in `tests/formats/tables/test_table.py`.

# A stray quotation mark, or lost line breaks, dropped a table's rows

**Found by** independent tests of the clients and of the feeders.

**Symptom.** A ditto mark in a column of notes dropped every later row: a forecast was published at 11,066 instead of 8,221 $/h, and a grid had two of its four
feeders. A table that `curl -d` had joined into one line was accepted as empty.

**Cause.** Both CSV parsers accept the end of the input inside a quotation, and two ditto marks enclose valid CSV. The joined line is a header with unknown columns.

**Fix.** If a table with quotation marks has fewer rows than lines, its quoted cells are examined. One that is not closed, or whose delimiters
match the rest of its row and the start of a later one, is refused. The strict mode of Python's parser was rejected, because it also refuses a space after a closing mark.
A table without any line break is refused if it has unknown columns.

An independent test of this fix got past it with short rows, and with `echo $table`, which ends the joined line. A delimiter without a following
space now marks a row too, and so does an unknown column that looks like a number or an element in a table without rows.

**Cost.** A note is refused too if one of its several lines [reads like a row](note-with-commas-refused.md).

**Test.** `test_bad_table_names_the_cause` in `tests/formats/tables/test_table.py`.

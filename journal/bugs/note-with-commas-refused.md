# A valid CSV table with a note of two lines was refused

**Found by** an independent test of the clients.

**Symptom.** A quoted note that ended in `Agreed with North, East, and South.` was refused as a quotation that includes later
rows. The previous release solved the table.

**Cause.** The [check for stray quotation marks](unclosed-quote-drops-rows.md) only counted delimiters.

**Fix.** One of the cell's lines must also resemble a row: outside the note's column it has a number, an element's name or a
Boolean as a whole cell, or only cells without spaces; or it has an empty cell.

**Cost.** A line such as `North,East,South` or `On March 3, 2027, at noon` is still refused. The error says to write the cell on one line.

**Tests.** `test_note_of_several_lines_with_delimiters_is_ignored` and `test_bad_table_names_the_cause` in `tests/formats/tables/test_table.py`.

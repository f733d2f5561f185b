# A whole number with a thousands separator was refused

**Found by** an independent test of the file formats.

**Symptom.** `120,000` was called ambiguous beside `0.92` and `45,500.5`.

**Cause.** Evidence for the decimal mark was used only to accept that mark, not to identify the other.

**Fix.** `find_thousands_separator` uses the same evidence, and numbers with several groups. The delimiter alone is no evidence.
Ratios and identifiers stay strict.

**A failed attempt.** At first one cell could overrule the delimiter. An independent test appended `0.9` to a semicolon table, and its
`1,250` became 1,250 MW. Such a table is refused again.

**Test.** `test_grouped_integers_are_read_if_a_cell_shows_the_decimal_mark` in `tests/formats/forecast/test_number_forms.py`.

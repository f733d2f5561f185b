# A row with an invalid cell above the header was dropped

**Found by** an independent test of the table parser.

**Symptom.** `bus.1,5,NA` above a forecast's header was ignored without a warning.

**Cause.** A line counted as a data row only if all of its values were valid.

**Fix.** One valid value suffices if the line names an element of a known class. It is then refused like any row above the header.

**Refuted.** An invalid voltage limit in the second row of joined buses can go unreported only if a tighter one applies, so it changes no result.

**Test.** `test_forecast_row_with_an_invalid_cell_is_no_title`.

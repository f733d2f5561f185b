# A title with a year was refused above a table of voltage levels

**Found by** an independent test of the [refusal of rows above a header](rows-above-header-dropped.md), as a regression.

**Cause.** In `Voltage limits as of January 9, 2027`, the year counted as a limit in per unit.

**Fix.** An integer above 2 does not.

**Test.** `tests/formats/grid/test_voltage_level_titles.py`.

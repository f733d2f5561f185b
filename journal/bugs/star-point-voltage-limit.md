# `bus.*` voltage limits bound at a star point

**Found by** an independent test of the transmission formats. With a three-winding transformer whose windings have a ratio of
1.05, the row `bus.*` with limits of 0.99 and 1.03 pu made a feasible case `infeasible`.

**Cause.** A star point is no equipment, and its voltage is that of the buses over the ratio. The network did not mark such
buses, so the class row replaced their limits of 0.5 and 1.5 pu.

**Fix.** `Buses.is_internal` marks star points and CGMES boundary points. `bus.*` omits them; a row that names one still applies.

**Test.** `tests/formats/raw/test_class_rows.py` compares the class row with one row for each bus of the file.

A stored model of format 3 or earlier gets the mark from its buses' assigned numbers and limits (`tests/formats/raw/test_stored_models.py`).

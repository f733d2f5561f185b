# The title `Interval,5` above a forecast was refused

**Found by** an independent test of the clients and importers.

**Symptom.** It counted as a data row above the header. 09ab128 ignored it.

**Cause.** `interval` was an element name for every table, although only an initial state has it.

**Fix.** The column of the initial state declares that name.

**Test.** `tests/formats/raw/test_interval_title.py`.

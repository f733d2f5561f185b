# A comparison rematched buses that had the user's own numbers

**Found by** an independent test of transmission models, as a regression against 09ab128.

**Symptom.** With bus numbers above 1,000,000 in a MATPOWER case or in `bus_numbers`, moving a named generator or branch
made `tdopf diff` compare different buses, or none.

**Cause.** Every number from 1,000,001 counted as assigned by the import.

**Fix.** The model marks the assigned numbers, and `buses.parquet` has the lowest in its metadata. Cost: two results of an
earlier release match their buses by number, as they did in that release.

**Test.** `test_own_bus_numbers_of_any_size_match_by_number` and the test after it in `tests/results/test_derived_values.py`.

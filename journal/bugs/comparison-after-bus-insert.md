# A comparison matched different buses with the same assigned number

**Found by** an independent review of the fixes for transmission models.

**Symptom.** After a bus was inserted in a CGMES model, `tdopf diff` listed changes of voltage and price that had not
happened.

**Cause.** Assigned numbers follow the order of the buses, and the comparison matched buses by number.

**Fix.** A stored model has no bus names, so two such buses match if they share more named generators and branch ends
than either does with a third. `buses.parquet` lists those branches in its metadata, since a result directory need not
have `branches.parquet`. Cost: one entry for each such branch.

**Test.** `test_inserted_bus_changes_no_bus_with_an_assigned_number` in `tests/results/test_derived_values.py`.

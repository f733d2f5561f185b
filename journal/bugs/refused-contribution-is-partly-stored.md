# A refused contribution was stored for its first 1,000 feeders

**Found by** an independent test of the clients.

**Symptom.** After a 412, the forecast merged those rows.

**Cause.** Each 1,000 feeders had a transaction of their own.

**Fix.** [One transaction](../decisions/contributions.md#one-transaction-for-each-table) stores the table.

**Test.** `tests/cluster/catalog/test_contribution_store.py`.

**Cost.** A table names at most 4,000 feeders.

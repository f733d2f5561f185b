# A write failed while `set-address` moved the storage nodes

**Found by** a run of the whole test suite, once in five.

**Symptom.** A write beside `cluster set-address` got `fewer than 2 of 3 storage nodes succeeded`, although a majority was serving
throughout. Nothing was lost.

**Cause.** A process reads its configuration at most once a second, and two storage nodes with few blobs can move within that
time, or during one slow call. Only one of the three addresses that the writer knew was then a replica's.

**Fix.** A storage call that fails reads the configuration again, and is repeated if the storage nodes have changed. Every such
call is idempotent. Reading the configuration before each call would not have covered moves during one.

**Test.** `test_storage_calls_succeed_after_every_replica_has_left_a_cached_configuration` in
`tests/cluster/supervisor/test_growth.py`.

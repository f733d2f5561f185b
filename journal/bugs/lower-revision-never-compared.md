# A member that had skipped a transaction was never repaired

**Found by** an independent test of the fixes to etcd's supervision.

**Symptom.** A flipped bit made one member skip a transaction. It kept answering with old records, and no comparison noticed.

**Cause.** The hashes were requested at a peer's revision. That member lacked it, so its request failed and it counted as absent.

**Fix.** The comparison uses the median of the serving members' revisions. A member that still lacks it after another linearizable
read counts as having a different database, which a majority outvotes.

**Test.** `test_member_that_has_skipped_a_transaction_is_repaired` in `tests/cluster/etcd/test_etcd_corruption.py`.

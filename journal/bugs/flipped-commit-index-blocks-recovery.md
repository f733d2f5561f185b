# A damaged commit index blocked a recovery

**Found by** an independent test of the fixes to etcd's supervision.

**Symptom.** After a power loss, two intact members stayed stopped: "etcd fails on the log of etcd-1, the only reachable one with
committed entry 2176". That log had about 340 entries, and one flipped bit.

**Cause.** The commit index was the maximum over all state records, whose CRCs were not checked.

**Fix.** A commit index beyond the end of the log is ignored. So is a record with a [wrong CRC](flipped-entry-blocks-recovery.md).

**Test.** `test_commit_index_beyond_the_end_of_the_log_is_ignored` in `tests/cluster/etcd/test_etcd_recovery_plan.py`.

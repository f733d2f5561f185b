# A repair could interrupt every defragmentation

**Found by** a review of the timeouts that [compete with long steps](competing-recoveries-never-finish.md). It was shown in a simulation,
not with a database at its quota.

**Symptom.** A member applies nothing while it defragments. If that took over 5 to 10 s while the leader advanced, its supervisor would
restart it, so that the space alarm never ended.

**Cause.** The tests for lag and for a hang did not know of the defragmentation.

**Fix.** They are suspended during it, for at most ten minutes.

**Test.** `test_member_is_restarted_only_after_its_defragmentation` in `tests/cluster/etcd/test_etcd_maintenance.py`.

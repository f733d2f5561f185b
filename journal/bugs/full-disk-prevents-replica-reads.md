# A stopped etcd member on a full disk served no reads

**Found by** an independent test of the storage nodes, as a lead from reading the code.

**Symptom.** Without a quorum, a finished case could get 503 although a reachable member's directory had it.

**Cause.** Such reads come from a copy of the directory, which was made on the same disk.

**Fix.** A copy that does not fit there goes to `/dev/shm`, and a supervisor deletes its predecessor's at its start. Running etcd on the
directory itself was rejected, because it would rewrite the membership.

**Cost.** About 200 MB of memory plus the database, until the member serves or for ten minutes after the last read. If `/dev/shm` has
less than twice that free, as in a container with the default of 64 MB, the reads still fail.

**Test.** `test_stopped_member_on_a_full_disk_serves_reads_without_a_quorum` in `tests/cluster/etcd/test_etcd_maintenance.py`.

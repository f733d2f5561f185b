# A replica stayed unready beside a dead peer and uncollected garbage

**Found by** [an earlier fix](ready-replica-lacks-restored-blobs.md), whose cost this was.

**Symptom.** A replica started while one peer was dead, and the other held a blob that the replica had collected. It stayed unready until the next collection, and `move-node` refused to replace the dead peer.

**Cause.** Only the dead peer could show whether that blob had been written again.

**Fix.** The replica copies such blobs if together they take at most half of its free space. The next collection deletes those that are garbage.
That bound keeps the earlier failed attempt from recurring, in which a restart filled the group's disks again.

**Rejected on paper.** Taking a last use before the deletion as proof of garbage. A blob can be retained on the peers after a collection has listed the references and before it deletes.
A peer that missed a collection has also usually restarted, and remembers no use.

**Cost.** Garbage can return for one more grace period. A replica without that space still waits for the peer or a collection.

**Tests.** `test_replica_is_ready_with_a_copy_of_a_restarted_peers_blob_that_may_be_garbage` in `tests/cluster/storage/test_blob_replication.py`, and
`test_possible_garbage_takes_at_most_half_of_the_free_space` in `test_catch_up.py`.

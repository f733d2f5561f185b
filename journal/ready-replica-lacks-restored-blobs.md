# A storage node was ready without the blobs of a restored grid

**Found by** an independent test of the operator's commands.

**Symptom.** A grid was deleted, collected, and restored while one replica was down. That replica returned while another was down, and copied nothing.

**Cause.** It copied a blob with a tombstone only if a majority answered that it held the blob.

**Fix.** A peer that does not answer counts as a holder.

**Cost.** While a peer is down, a replica copies the garbage of another that missed a collection. The next collection deletes it again.

**Test.** `test_ready_replica_has_a_rewritten_blob_although_another_holder_is_down` in `tests/cluster/storage/test_blob_replication.py`.

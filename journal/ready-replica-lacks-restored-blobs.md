# A storage node was ready without the blobs of a restored grid

**Found by** an independent test of the operator's commands. It is open.

**Symptom.** A grid was deleted, collected, and restored while one replica was down. That replica returned while another was down, and copied nothing.

**Cause.** It copied a blob with a tombstone only if a majority answered that it held the blob.

**Failed attempt.** Counting a peer that does not answer as a holder fixed it. A second independent test showed that one restart then undid a
collection that another replica had missed, and filled the whole group's disks again, so it was reverted.
Untried: remaining unready, without copying, until the silent peer answers.

**Tests.** `test_ready_replica_has_a_rewritten_blob_although_another_holder_is_down`, a strict expected failure, and the next, in
`tests/cluster/storage/test_blob_replication.py`.

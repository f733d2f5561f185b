# A storage node was ready without the blobs of a restored grid

**Found by** an independent test of the operator's commands.

**Symptom.** A grid was deleted, collected, and restored while one replica was down. That replica returned while another was down, and copied nothing.

**Cause.** It copied a blob with a tombstone only if a majority answered that it held the blob.

**Failed attempts.** Counting a peer that does not answer as a holder let one restart undo a collection that another replica had missed, which
filled the whole group's disks again. Only remaining unready gave a true status, but left the grid with one reachable copy.

**Fix.** If the silent peers could complete a majority, a starting replica asks the holders how long ago a client last wrote or retained the blob.
It copies the blob if that was after its own deletion; garbage was last used before it. Otherwise it stays unready until a silent peer
answers, or a collection deletes the blob or finds it live.

**Cost.** A replica that starts while one peer is down and the other holds such garbage is reported as copying until then. It serves meanwhile, but `move-node` refuses.
It now [copies the garbage](possible-garbage-keeps-replica-unready.md) if that fits.

**Tests.** `test_ready_replica_has_a_rewritten_blob_although_another_holder_is_down` and the next, in `tests/cluster/storage/test_blob_replication.py`.

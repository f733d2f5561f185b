# A storage node with an old or empty disk was ready after hearing one lagging peer

**Found by** an independent test of the cluster, by reading; reproduced with real nodes.

**Symptom.** It was `ready` without a blob that it had acknowledged, so `move-node` would have given up the only holder.

**Cause.** A valid file of marks counted as evidence of an intact disk. A copied directory has one, and so has an empty node that restarts during its copy.

**Fix.** A node needs an answer from every majority until it has caught up in that very directory, which the files `origin` and `origin-ctime` record, as for etcd.

**Cost.** With one peer down, such a node serves but is not `ready`.

**Limit.** A disk image, or a restoration that leaves `origin` in place, is not recognized. The first [looks like a reboot](reboot-beside-a-dead-host.md).

**Test.** `test_replica_with_an_old_or_empty_disk_is_not_ready_beside_a_lagging_peer` in `tests/cluster/storage/test_blob_replication.py`.
The limit is the expected failure `test_replica_from_a_disk_image_is_not_ready_beside_a_lagging_peer`.

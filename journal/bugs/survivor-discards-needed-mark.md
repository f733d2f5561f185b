# A surviving gateway discarded its mark, and served an older `latest`

**Found by** an independent test of the operator's commands.

**Symptom.** Two replica hosts lost their disks, and the cluster resumed from the third, which was three publications behind. A gateway on a fourth
host then served the older `latest` as fresh. 09ab128 answered 503.

**Cause.** The [fix for rebuilt hosts](survivors-refuse-restored-grid.md) took every mark that the storage nodes had lost for another cluster's.

**Fix.** If etcd has a `latest` that is not restored, and was published before the process last saw its marks on the storage nodes, the cluster is
the same. The process then stores that grid's marks again, so every gateway answers 503 until `acknowledge-loss`.

**Limit.** If no gateway or coordinator survives, no evidence of the lost publications remains. That has a strict expected failure.

**Tests.** `test_loss_of_a_publication_and_of_its_mark_is_detected` and the next, in `tests/cluster/catalog/test_metadata_loss.py`.

# An etcd log that was one collection behind lost the whole case archive

**Found by** an independent test of the operator's commands.

**Symptom.** After `cluster resume --accept-data-loss` and `grid acknowledge-loss`, archived results, lists, studies and corrections gave 503 for good.

**Cause.** A collection deleted the index and pages that it had just replaced, which every earlier log names.

**Fix.** An index lists those that the last 32 collections replaced, and a collection keeps them with their pages. For an older log, or one that ends within a
collection, `acknowledge-loss` removes the references to the archive blobs that no node holds, as a restoration does. Those cases are then lost, but the grid serves.

**Rejected.** Adopting the newest index would add cases, and final statuses, that contradict the surviving log.

**Cost.** The replaced pages stay for eight days at the default interval, or for longer if the archive changes less often. Backups omit them.

**Tests.** `test_archive_is_readable_after_etcd_has_lost_a_collection` and the next, in `tests/cluster/catalog/test_metadata_loss.py`.
The loss with an older log is the expected failure `test_archive_is_readable_after_etcd_has_lost_more_collections_than_are_retained`.

# A collection after a restoration deleted what a kept etcd directory would recover

**Found by** an independent test of the operator's commands.

**Symptom.** etcd lost a grid, its backup was restored, and a collection ran. After etcd was [set to a kept directory](lost-restoration-taken-for-deletion.md),
the results that were newer than the backup gave 503. Health reported them, and the next forecast was published.

**Cause.** The restoration ends the loss that had stopped collections, and no record names those blobs.

**Fix.** A grid that was restored in place of a lost one counts as one whose [case archive is lost](collection-enlarged-a-loss.md). The next collection
quarantines the blobs that no record names, until the grid's retention period has passed or the grid is deleted. Later garbage is deleted as usual.

**Rejected.** Dropping that `latest` recovers no file. Ending the quarantine when no host has a kept directory misses one that the operator has moved away.

**Cost.** Without a retention period, the lost results and the garbage of that one collection keep their space until the grid is deleted. So does
the garbage of the first collection after each later move or addition of a storage node, which lists the blobs again.

**Tests.** `test_grid_that_is_recovered_after_a_restoration_and_a_collection_has_its_files` and the next, in `tests/cluster/catalog/test_metadata_loss.py`.

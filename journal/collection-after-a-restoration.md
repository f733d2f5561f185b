# A collection after a restoration deletes what a kept etcd directory would recover

**Found by** an independent test of the operator's commands. It is open.

**Symptom.** etcd lost a grid, its backup was restored, and a collection ran. After etcd was [set to a kept directory](lost-restoration-taken-for-deletion.md),
the results that were newer than the backup gave 503. Health reported them, and the next forecast was published.

**Cause.** The restoration ends the loss that had stopped collections, and no record names those blobs.

**Options,** neither of which was built. A quarantine from the restoration on has no end, since nothing shows whether a kept directory will be used; after
a restoration from an old backup it would hold most of the disks. Dropping that `latest` recovers no file, and would free the next forecast of its ramp limits.

**Test.** `test_grid_that_is_recovered_after_a_restoration_and_a_collection_has_its_files` in `tests/cluster/catalog/test_metadata_loss.py`, a strict expected failure.

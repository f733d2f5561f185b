# A restoration failed on full disks that held all of its blobs

**Found by** an independent test of the operator's commands, by reading.

**Symptom.** A grid that was deleted to free full disks could not be restored, although no collection had run yet.

**Cause.** A node checks its reserve before it looks for the blob, and a large upload has no digest until it ends.

**Fix.** If a write fails, the restoration retains the blob instead, which succeeds if a majority holds an intact copy.

**Cost.** None.

**Test.** `test_deleted_grid_is_restored_onto_full_disks_that_still_hold_its_blobs` in `tests/service/test_disk_space.py`.

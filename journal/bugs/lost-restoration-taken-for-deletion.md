# `acknowledge-loss` deleted a grid that was recovered after its restoration

**Found by** reading the code, in an independent test of the operator's commands; reproduced by rolling back the grid's keys.

**Symptom.** etcd lost a grid, a backup of it was restored, and etcd was then [set to a kept directory](../../docs/reference/recovery.md#replaced-directories)
that had the original. `acknowledge-loss` deleted it.

**Cause.** A deletion and the restoration of a lost grid both begin the next incarnation, and the marks did not tell them apart.

**Fix.** Such a restoration first stores a counter for its incarnation, which a deletion then skips. If every later incarnation has one,
`acknowledge-loss` keeps the grid under the newest ID, as a restored one. It removes the retention periods if the restored grid had any.

**Tests.** The first three in `tests/cluster/catalog/test_metadata_loss.py`.

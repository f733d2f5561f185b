# A collection deleted a blob that a lost manifest shared with another record

**Found by** the [fix that keeps such a manifest's blobs](collection-enlarged-a-loss.md), as its remainder; reproduced by deleting every copy of a manifest
or an archive index, and storing it again after a collection.

**Symptom.** Once the other case had expired, or the other grid was deleted, the shared blob was gone, so the manifest's return repaired nothing.

**Cause.** The quarantine omitted every blob that a readable record named.

**Fix.** It includes the kinds of blob that records share: those of models, the footers of node voltages and, if a part of an archive is lost,
forecasts, initial states and reports. A stripe of node voltages ends with its grid, case and solve ID, so no two cases share one.

**Rejected.** Keeping every stripe: retention could then free no full disk during a loss.

**Cost.** Those blobs stay as long as the loss. Equal results no longer share the space of their node voltages.

**Limit.** Bit-identical results of an earlier release still share their stripes. That has a strict expected failure.

**Tests.** `tests/cluster/collection/test_shared_blobs.py`.

# A comparison across the upgrade matched no RAW branch with a padded `CKT`

**Found by** an independent test of the clients and importers.

**Symptom.** No change of flow was listed, and one limit had both begun and ceased to bind.

**Cause.** 09ab128 stored `l-1-2- 1`, and the importer now gives `l-1-2-1`. Different names never match.

**Fix.** The comparison ignores that blank.

**Test.** `tests/formats/raw/test_padded_branch_comparison.py`.

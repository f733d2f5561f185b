# A pause before a commit let a collection delete the record's blobs

**Found by** reading the code, in an independent test of the operator's commands; reproduced by collecting just before the transaction.

**Symptom.** With a short `garbage_grace_seconds`, a forecast, a study, a result or a model was confirmed although one of its blobs was deleted.

**Cause.** [The renewal](blobs-outlived-the-grace-period.md) was a check before the commit, and nothing bounded the time between the two.

**Fix.** A collection rewrites `collection-start` after it has fixed its cutoffs, and before it lists the references. Those commits compare that key's
revision as it was read before the check. A commit therefore either precedes the listing, or fails and checks again. A model's blobs are always renewed
before its commit. A minimum for the setting was rejected, since a pause has no maximum.

**Cost.** Each process repeats its first such commit after its start and after each collection. `grid add` has the storage nodes verify the model's blobs once more.

**Test.** `test_collection_between_the_renewal_and_the_commit_leaves_no_dangling_reference` in `tests/cluster/collection/test_grace_period.py`.

# A case could name violations or an N-1 report that a collection had deleted

**Found by** reading the code; reproduced at the catalog, by deleting the blob before the commit.

**Symptom.** The case's record named a file that no storage node had. That needs a delay of a whole grace period before the commit.

**Cause.** The [renewal before a commit](blobs-outlived-the-grace-period.md) covered only acceptances and publications.

**Fix.** It covers these two blobs too, so the solve or the screening is repeated.

**Cost.** One more call to the storage nodes for a case that is older than half of the grace period.

**Test.** `test_report_that_was_collected_is_not_committed` in `tests/cluster/collection/test_grace_period.py`.

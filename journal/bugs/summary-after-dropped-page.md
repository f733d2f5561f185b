# A batch's summary omitted intact studies after a restoration

**Found by** an independent reading of the catalog. If a restoration had dropped the archive page with a batch's first archived
study, the summary omitted all of its archived studies.

**Cause.** It took the range of the list keys from that study's record.

**Fix.** It computes the range from the batch's record.

**Test.** `test_summary_lists_the_archived_studies_that_follow_a_dropped_one` in `tests/cluster/catalog/test_study_queue.py`.

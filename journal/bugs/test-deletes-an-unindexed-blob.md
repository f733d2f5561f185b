# A test deleted a blob before its third copy was indexed

**Found by** an intermittent failure of `test_report_that_was_collected_is_not_committed` in CI.

**Symptom.** The commit of a report whose blob the test had deleted raised no error.

**Cause.** The test was wrong. A write returns after two of three replicas. The test took the third copy as stored once it was in the segment file, but
a node indexes a blob only after its fsync, and a sweep deletes only indexed blobs. That copy survived, so the commit was right to restore the others from it.
With one fsync in eight delayed by up to 0.2 s, 4 of 6 runs of the file failed with that error.

**Fix.** `wait_for_copies` also waits until each node lists the blob. `lose_blob` pauses repairs while it deletes, and asserts that no copy remains.
With the same delays, 8 of 8 runs of `tests/cluster/collection` and `test_metadata_loss.py` passed. No assertion was removed.

**Tests.** Every user of those two functions of `tests/cluster/collection/test_collector.py`.

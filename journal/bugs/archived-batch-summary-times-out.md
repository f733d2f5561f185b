# The summary of a large archived batch timed out

**Found by** an independent test of the clients.

**Symptom.** Once a collection had archived a batch of 10,000 studies, its summary took longer than the client's timeout.

**Cause.** Each archived study was looked up singly, with a read of the archive's root from etcd.

**Fix.** A batch's studies have adjacent list keys, and are read as one range.

**Test.** `test_summary_of_archived_studies_does_not_read_etcd_for_each` in `tests/cluster/catalog/test_study_queue.py`.

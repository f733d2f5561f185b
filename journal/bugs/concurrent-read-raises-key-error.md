# A read of a grid raised `KeyError` if a pending case ended meanwhile

**Found by** an independent test of request histories.

**Symptom.** While etcd members restarted and a storage group was paused, 107 of 3,449 reads of `latest` got 500, and leaders resigned.

**Cause.** The [read of the marks after a new connection](suspended-host-keeps-cached-marks.md) came between recording a grid's deadlines and
looking them up. A concurrent read of a newer record removed the ended case's.

**Fix.** A case without a recorded deadline has ended, so it is not overdue. A write that is based on the earlier record fails its comparison.

**Cost.** None.

**Test.** `test_case_may_end_while_a_read_refreshes_the_marks` in `tests/cluster/catalog/test_metadata_loss.py`.

# A write succeeded on one corrupt member alone

**Found by** an independent test of the fixes to etcd's supervision.

**Symptom.** With one bit cleared in the grid record's `mod_revision` on one member, a forecast was accepted and published, and was
gone after that member's repair.

**Cause.** No checksum covers a revision. The client compared with the value that it had read from the corrupt member, so the
transaction succeeded there and failed on the others, and that member answered.

**Fix.** A majority [confirms each read and each conditional write](flipped-revision-serves-stale-reads.md). The first fix had every
member evaluate the expected revisions before a write, which left other readers on the corrupt member.

**Test.** `test_write_that_only_a_corrupt_member_would_apply_is_not_acknowledged` in `tests/cluster/etcd/test_etcd_corruption.py`.

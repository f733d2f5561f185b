# A repeated deletion was confirmed with its mark on one storage node

**Found by** an independent test of request histories, by reading.

**Symptom.** After a deletion whose mark had reached a minority, its repetition succeeded without storing the mark.
The other two nodes could then confirm the deleted grid to a read without a quorum. A correction's read had the same gap.

**Cause.** A process skipped each mark that it had read, and a read returns the highest mark of any one node.

**Fix.** It skips only a mark that a majority has acknowledged to that process.

**Cost.** Each process that follows the catalog sends each new mark once. A node that has it writes nothing.

**Test.** `test_repeated_deletion_stores_a_mark_that_only_a_minority_has` in `tests/cluster/catalog/test_metadata_loss.py`.

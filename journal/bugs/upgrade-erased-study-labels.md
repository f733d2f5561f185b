# A rolling upgrade erased the labels of a batch

**Found by** an independent test of the operator's tools.

**Cause.** A collection of directory version 2 decodes and rewrites case records, which drops the `label` that it does not
know. A batch can be submitted to an upgraded gateway while such a coordinator still runs.

**Fix.** The key that counts a study's status, which that version never touches, holds a copy of the label. The summary uses
it if the record has none. The cost is about 60 bytes and the label in etcd for each study of the last 100 batches.

**Test.** `test_summary_keeps_the_label_that_an_earlier_release_drops_from_a_record` in
`tests/cluster/catalog/test_study_queue.py`.

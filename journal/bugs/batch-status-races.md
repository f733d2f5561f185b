# A batch's final status changed, or was reported wrongly

Found by an independent test of request histories, without any fault.

| Symptom | Cause | Fix |
|---|---|---|
| A cancelled batch was reported as `finished` | Its record was read before the cancellation, and its studies were counted after it | The record is read again after the count, which is repeated if the record has changed |
| While a new batch evicted the oldest, the list gave 404, or showed that batch as `running`. Its summary could be empty | The same: an eviction, like a grid's deletion, removes the keys that are counted | The same. The list omits an evicted batch, and its summary gives 404 |
| A `finished` batch became `cancelled` | The cancellation compared only the batch's record, which the end of a study does not write | It also requires that one named study still has no final status. Requiring that no study has changed would starve it in a busy batch |

Cost: two more etcd reads for each batch that is described, so the list describes three at a time. A cancellation reads every status key of its batch.

Tests: `tests/service/test_batch_reads.py`, and `test_cancellation_yields_to_the_end_of_the_last_study` in `tests/cluster/catalog/test_study_queue.py`.

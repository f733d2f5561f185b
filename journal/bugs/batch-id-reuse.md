# A batch inherited the studies of an evicted batch with its ID

**Found by** independent tests of the request history and of the clients, separately.

**Symptom.** After 100 newer batches, a batch's ID was accepted again. Each upload counted as a repetition, so the new batch
stayed `running` until its deadline, and its study IDs named results of an older model.

**Cause.** An eviction deletes the batch's record and keeps its studies, and the creation looked only for the record.

**Fix.** The creation answers 409 while etcd or the archive has a study of that ID. Giving the new studies other IDs was rejected,
because `study-BATCH.INDEX` is documented. Three related gaps are closed:

- An upload that began under an evicted batch is refused by its successor.
- A batch whose tables are still being uploaded counts as running, and is not evicted.
- A request with another deadline is a conflict. Its deadline was dropped silently.

**Cost.** An abandoned upload holds one of the 100 entries until its deadline or its cancellation.

**Tests.** `test_id_of_an_evicted_batch_is_refused_while_its_studies_remain` and its neighbours in
`tests/cluster/catalog/test_study_queue.py`. The test of evictions expected an incomplete batch to be evicted; it now expects a
refusal, then cancels that batch and continues as before.

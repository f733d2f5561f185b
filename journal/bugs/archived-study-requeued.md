# A delayed admission queued an archived study again

**Found by** an independent test that recorded clients' requests under faults.

**Symptom.** The transaction that admitted a batch's study was delayed by 25 s on its way to one etcd member. Its hedged copy
succeeded, the study ended and a collection archived it. Then the first copy arrived: a published study was solved again
with another digest, and a withdrawn one was published.

**Cause.** The admission required only that the case key be absent, and archiving deletes that key.

**Fix.** The admission also compares the revision of the archive's root, which every archiving transaction rewrites. The same
mistake was in the creation of a batch, whose key an eviction deletes; creations now compare and rewrite a key of the grid.
A delayed claim or leader key is harmless, because it ends with its lease and its owner recognizes it.

**Cost.** One more etcd read for each study, concurrent with the others.

**Tests.** `test_delayed_admission_does_not_queue_an_archived_study_again` and
`test_delayed_requests_for_an_evicted_batch_change_nothing` in `tests/cluster/catalog/test_study_queue.py`.

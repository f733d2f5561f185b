# A batch counted a lost study twice

**Found by** an independent test of the operator's tools.

**Symptom.** After `acknowledge-loss` had dropped a case archive, a batch of 305 studies accepted a table for a lost one again, and then counted 306.

**Cause.** The lost study still had the key of its final status, and its admission added another.

**Fix.** An admission deletes the study's other status keys. **Cost.** Six deletions in that transaction, whose time was not measured.

**Test.** `test_study_that_is_submitted_again_after_the_loss_of_its_record_counts_once` in `tests/cluster/catalog/test_study_queue.py`.

# Readers of a case list made a gateway refuse a priority correction

**Found by** an independent test of request histories. 09ab128 did not have it.

**Symptom.** Beside 3,000 readers, 6 of 8 corrections got 429 or 503.

**Causes.** The read that confirms a case's absence waited in the queue of the lists' range reads. With that fixed, the same test
still failed: after a correction, each reader sent its own write of that correction's mark, until those writes timed out.

**Fix.** Those reads are batched, so they use the queue of the other batched reads of single keys. Concurrent writes of marks are batched too.

**Cost.** None.

**Test.** `tests/cluster/catalog/test_priority_reads.py`.

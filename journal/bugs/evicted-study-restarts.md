# Studies restarted under memory pressure, without any fault

**Found by** an independent test of the coordinators: with a small `worker.study_memory_bytes`, 96 studies restarted 93 times. Enough restarts fail a study.

**Cause.** A worker evicts a later study for an earlier one. A request that already carried its history then failed like that of a lost replica.

**Fix.** An eviction has its own error, after which the coordinator always repeats the request to the same worker, where it waits for memory.
Only earlier claims evict, so the repetitions end.

**Test.** `test_study_that_earlier_claims_evict_repeatedly_does_not_restart`.

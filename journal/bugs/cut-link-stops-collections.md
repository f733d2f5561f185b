# A coordinator behind a cut link made every attempt to collect garbage

**Found by** reading the code; reproduced on three hosts, with the link between one coordinator's host and the etcd leader cut.

**Symptom.** That coordinator's collections failed five times in succession, and the other coordinator started none.

**Cause.** Its lease needs one etcd member, and a collection a majority. Its polls count from its own failure, so it was always the first
to find the repetition due.

**Fix.** The report names the coordinator, which waits two polls longer than the others. That covers any cause on its host.

**Cost.** A sole coordinator repeats a failed collection after twelve minutes instead of ten.

**Test.** `test_failed_collection_is_first_repeated_by_another_node` in `tests/cluster/collection/test_collector.py`.

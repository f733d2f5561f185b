# A study's label set the etcd version after damage to its record

**Found by** an independent test of request histories.

**Symptom.** With a label `clusterVersion3.9.0` and a [damaged `etcd-version`](flipped-version-record-blocks-rejoin.md), a member stayed down.

**Cause.** The version came from a search of the database's bytes, which include clients' text.

**Fix.** It is read from the database's `cluster` bucket. The search remains for a database whose tree is unreadable.

**Test.** `test_text_of_a_client_does_not_replace_a_damaged_record` in `tests/cluster/etcd/test_etcd_versions.py`.

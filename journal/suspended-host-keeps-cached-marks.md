# A suspended host kept its cached marks

**Found by** an independent test of request histories, from the source. It was shown in a test of the catalog, not on a cluster.

**Symptom.** A process that was suspended with its host while etcd lost a publication would serve the earlier `latest` without an error.

**Cause.** Each successful read of all grids renews the cache of marks, unless 40 s have passed since the last one. The monotonic
clock measured that, and it had stopped, so the process renewed a cache from before the loss indefinitely.

**Fix.** The cache expires in cluster time, which the other hosts correct after a suspension. Until that correction, normally within
4 s of resuming, the earlier marks still apply.

**Test.** `test_marks_that_were_cached_before_a_suspension_of_the_host_are_read_again` in `tests/cluster/catalog/test_catalog.py`.

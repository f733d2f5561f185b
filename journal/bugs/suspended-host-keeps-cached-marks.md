# A suspended host kept its cached marks

**Found by** an independent test of request histories, from the source.

**Symptom.** A process that was suspended with its host while etcd lost a publication would serve the earlier `latest` without an error.

**Cause.** Each successful read of all grids renews the cache of marks, unless 40 s have passed since the last one. The monotonic
clock measured that, and it had stopped, so the process renewed a cache from before the loss indefinitely.

**Fix.** The cache expires in cluster time, which the other hosts correct after a suspension. That correction takes up to 4 s,
during which a real gateway still served the earlier `latest`. etcd loses data only in a restart, so every later response arrives on a new
connection. A process that has opened one therefore reads the marks again before it returns a grid's record. Without a storage majority, it has
its time confirmed and uses the cache until that expires.

**Rejected.** Reading the marks, or confirming the time, for every request would add a round trip to each.

**Cost.** One read of the marks after each new connection to etcd. It delays that request by 0.5 s if half of the storage nodes are silent, and
by 3 s if every group's majority is.

**Test.** `test_marks_that_were_cached_before_a_suspension_of_the_host_are_read_again` in `tests/cluster/catalog/test_catalog.py`, and
`test_gateway_that_was_suspended_while_etcd_lost_a_publication_answers_503` in `tests/service/test_suspended_host.py`.

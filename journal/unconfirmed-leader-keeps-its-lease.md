# A coordinator that reached one etcd member kept its leader keys

**Found by** a fault campaign with one cut link between three hosts.

**Symptom.** Forecasts of two grids stayed queued for over 270 s. No answer was wrong.

**Cause.** [Reads and conditional writes](flipped-revision-serves-stale-reads.md) had come to need a majority of the members, and a lease
only one. A coordinator that reached one serving member created its leader key, could not confirm that, and kept renewing the key's lease.

**Fix.** A lease is granted and renewed only if a majority answers. This also covers study claims and the collector's key.

**Cost.** Each renewal goes to a majority, and a grant is followed by one. Such a node's keys last for up to three times the lease's
time to live. Its gateway answers 503 until the link returns.

**Test.** `test_client_that_reaches_one_member_neither_keeps_nor_gets_a_lease` in `tests/cluster/etcd/test_etcd_client.py`, and
`tests/cluster/coordinator/test_cut_link.py`, which cuts the link between real hosts.

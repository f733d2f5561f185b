# A coordinator that reached one etcd member kept its leader keys

**Found by** a fault campaign with one cut link between three hosts.

**Symptom.** Forecasts of two grids stayed queued for over 270 s. No answer was wrong.

**Cause.** [Reads and conditional writes](flipped-revision-serves-stale-reads.md) had come to need a majority of the members, and a lease
only one. A coordinator that reached one serving member created its leader key, could not confirm that, and kept renewing the key's lease.

**Fix.** A lease is granted and renewed only if as many members answer as a read needs. This also covers study claims and the collector's key.

**Cost.** Each renewal goes to a majority, and a grant is followed by one. The keys of a node that can confirm nothing last for up to
three times the lease's time to live. A node behind one cut link [keeps its lease and works](cut-link-refuses-requests.md).

**Test.** The two `test_*_that_reaches_one_member_*` in `tests/cluster/etcd/test_etcd_client.py`, and
`tests/cluster/coordinator/test_cut_link.py`, which cuts the link between real hosts.

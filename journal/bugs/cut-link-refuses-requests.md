# A process that reached one etcd member answered 503

**Found by** the reproduction of an earlier bug, whose setup drops a gateway's packets to two members.

**Symptom.** With one cut link to the etcd leader's host, the gateway behind it answered 503 until the link returned, although the
member that it reached had a quorum. No answer was wrong.

**Cause.** [Reads, conditional writes](flipped-revision-serves-stale-reads.md) and [leases](unconfirmed-leader-keeps-its-lease.md) had
come to need the answers of a majority of the members.

**Fix.** A process that lacks a majority probes the members. After a second in which some answer and the others do not, the
[unanimous answer of the reachable members](../../docs/design/etcd-safety.md#reads-and-conditional-writes) suffices, for leases too. Garbage
collection and backups still need a majority.

**Failed attempt.** With a new, hedged probe in every round, etcd's leader missed its heartbeats when the links returned, and the
reproduction got 503 in four of five runs. The likely cause is the TLS handshakes of the pending probes. A member now has one probe at a time.

**Cost.** Requests wait for over a second at the start of the cut. A corrupt member that is also the only reachable one was not detected
by that process, until it [forwarded its reads](only-reachable-member-is-corrupt.md).

**Tests.** `tests/cluster/etcd/test_etcd_confirmations.py`;
`test_client_that_reaches_one_member_reads_writes_and_keeps_its_lease` in `tests/cluster/etcd/test_etcd_client.py`; and
`tests/cluster/coordinator/test_cut_link.py`.

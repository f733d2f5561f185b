# A process behind a cut link trusted a corrupt etcd member

**Found by** the [fix for a cut link](cut-link-refuses-requests.md), as its cost; reproduced with a flipped bit in that member's database.

**Symptom.** The process read the damaged value, and acknowledged a conditional write that only this member had applied.

**Cause.** It accepted the answer of the only member that it reached.

**Fix.** A process that reaches a minority forwards each read, and each write's confirmation, to the supervisor of a reachable member. That
member has a quorum, so its host reaches another. A lease is renewed only if such a read succeeds, so that a node that can confirm nothing
[keeps no grid](unconfirmed-leader-keeps-its-lease.md).

**Cost.** During the cut, each read is made twice, and the process answers 503 if that supervisor is paused too.

If a firewall blocks only the client ports, the supervisor also reaches one member. At first it accepted that answer, to avoid an outage from one fault.
It now needs two members, so that host's gateway answers 503 and its coordinator gives up its grids. The other hosts serve.

**Tests.** `tests/cluster/etcd/test_etcd_forwarded_reads.py`, and the last in `test_etcd_confirmations.py`.

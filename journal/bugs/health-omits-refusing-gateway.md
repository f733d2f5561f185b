# Health reported no problem while a gateway answered 503

**Found by** an independent test of [the fix for a single reachable member](only-reachable-member-is-corrupt.md).

**Symptom.** A firewall kept one host from the other etcd members' client ports. Its gateway answered 503, and another gateway's health had no problem.

**Cause.** Health probed only each gateway's liveness.

**Fix.** It also requests each `/readyz`, and reports a gateway that fails while another passes. A fault that all of them share has a problem of its own.

**Rejected,** by reasoning: making a gateway's state in `cluster status` follow `/readyz`. `cluster up` and `start-node` wait for that state, and would block on full disks or without etcd.

**Cost.** One more request to each gateway for each health report, at most once a second.

**Test.** `tests/cluster/supervisor/test_gateway_readiness_behind_firewall.py`.

# A gateway that reached one host admitted a revoked token

**Found by** an independent test of request histories, after an [interrupted `cluster resume`](interrupted-resume-keeps-revoked-token.md).

**Symptom.** A gateway that had missed a revocation started while it reached one of three rebuilt hosts. The revoked token then rotated the admin token.

**Cause.** The gateway took every failed call for a host of an earlier release, and one host without the record for proof that no replacement was pending.

**Fix.** It trusts a new etcd only once a majority of the members' hosts answers that it has no record, or lacks the method. `cluster resume` starts
an empty etcd only once a majority has the record, so the two majorities share a host.

**Cost.** A gateway that starts while it reaches only a minority of those hosts answers 503 until it reaches more.

**Tests.** `tests/cluster/runtime/test_token_replacement.py`.

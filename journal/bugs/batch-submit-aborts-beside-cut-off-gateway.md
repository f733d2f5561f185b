# `batch submit` exited at a full queue beside a cut-off gateway

**Found by** an independent test of the clients.

**Symptom.** It stopped after a part of its tables.

**Cause.** The failover kept only the last status code, which was the slow 503.

**Fix.** It reports 429 if that is any gateway's newest answer.

**Test.** `test_full_queue_is_reported_beside_a_gateway_without_a_quorum`.

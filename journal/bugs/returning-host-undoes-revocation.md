# A host that returned after a loss of etcd data undid a later revocation

**Found by** an independent test of the operator's commands.

**Symptom.** The cluster resumed from a log that lacked two rotations, and the token was rotated again. When the missing host started, its token
got 200 on every gateway, and the new one 401.

**Cause.** Generations counted the rotations, so they restarted from the old log's. The returning gateway's copy had the higher one.

**Fix.** Every new generation is at least the cluster time in milliseconds: that of a rotation, of an edit of `tokens.json`, and of a replacement
by `resume` or `restore`.

The old log's own token is [replaced by `resume`](resumed-log-revives-token.md).

**Cost.** None.

**Tests.** `tests/service/test_tokens_after_loss.py`, and the last in `tests/cluster/catalog/test_tokens.py`.

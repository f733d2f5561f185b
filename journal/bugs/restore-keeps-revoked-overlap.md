# A restoration left a revoked token valid during an overlap

**Found by** an independent test of the operator's tools.

**Symptom.** Every host was rebuilt with a `tokens.json` whose admin token had been revoked. After `resume --accept-data-loss --keep-tokens`, `token rotate admin`
and `cluster restore`, that token stayed valid for a day, and deleted the restored grid.

**Cause.** The snapshot's revocations were compared only with each scope's current token, and not with those in an overlap.

**Fix.** Each overlap ends no later than in the snapshot. The record gets a new generation, so that a gateway without etcd learns of it from the storage nodes.

An independent test of that fix found that a second backup and restoration ended a valid overlap. The first had retired the digest in every scope, and the backup
took its expiry time from the last scope. It now takes it from the scope that has the overlap.

**Cost.** See [the next bug of this kind](later-backup-extends-a-revoked-token.md).

**Test.** `test_restoration_ends_the_overlap_of_a_revoked_token` in `tests/service/test_token_propagation.py`.

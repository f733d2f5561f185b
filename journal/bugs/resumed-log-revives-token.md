# A resume from an old log revived a revoked token

**Found by** an independent test of the operator's commands; the last three cases by its reading of the code.

**Symptom.** `cluster resume --accept-data-loss` continued from a log that lacked a revocation, and that token got 200.

**Cause.** The command replaced tokens only if no log survived, and etcd with a quorum was never compared with the storage nodes' counters.

**Fix.**

- Before such a recovery, the command reads the counters from verified storage nodes. Afterwards it replaces each token that they do not confirm.
  A repetition after an interruption has no such evidence, and replaces all.
- A gateway answers 503 to a token that is behind its counter, until another gateway restores the rotation or any `resume` replaces it.
  It also stores a lost counter again.
- Hosts that are rebuilt from `init`'s directories start without a recovery. `resume --accept-data-loss` now replaces the initial tokens of a cluster without grids.
  Creating the tokens at the first start was rejected here, wrongly, as breaking first starts. It is now [the fix](init-revives-tokens.md).
- A generated token with one flipped bit in `tokens.json` is no edit. One that the operator chose still is, since `secret-1` to `secret-3` flips one bit too.

A second independent test cut a host off before the command's end. Its gateway then refused every token while `/readyz` gave 200. That now gives 503, and
a host removes a record that is a minute old once a majority of the etcd members' hosts lacks it. By that test's reading, storage nodes that had lost marks
were verified during an interrupted command, and could confirm a token to a gateway that had missed it. They now wait for its end.
A third reading asked the same of a node whose own host had missed the command. Nodes now ask a majority of the etcd members' hosts. Asking in the gateway
instead would have ended reads without a quorum.

**Rejected.** Stopping the gateways during the replacement, as a rebuild did. Their memory may hold the only copy of a lost mark, so they now keep running and answer 503.

**Cost.** After a loss without that evidence, clients need new tokens, unless the operator passes `--keep-tokens`. The command waits up to 5 s for
the storage nodes. Each gateway reads the marks twice a second.

**Tests.** `tests/service/test_tokens_after_loss.py`, and the last in `tests/cluster/catalog/test_tokens.py`.

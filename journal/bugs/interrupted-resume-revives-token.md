# A `resume` that was killed between its two writes revived a revoked token

**Found by** an independent test of [the previous fix](interrupted-resume-keeps-revoked-token.md).

**Symptom.** A gateway was paused during a revocation and the rebuild of the replica hosts. `cluster resume --accept-data-loss` was killed while it
replaced the tokens. The revoked admin token then got 200 on that gateway and, after the command's repetition, on all.

**Cause.** The command wrote the new tokens, and raised their generations in further writes, whose failure it also ignored. Between them, the
gateway's copy had the higher generation, so it replaced the record. `restore` replaced a revoked token without raising its generation at all.

**Fix.** Both commands write every scope's token, with the Unix time as its generation, in one transaction, and read the records back.
`restore` refuses while a replacement is pending, because its records would hide the empty etcd from such a gateway.

**The other commands,** by reading: `init`, `apply`, `add-host`, `move-node`, `scale`, `backup`, `token rotate`, `grid delete`, a change of retention
and `acknowledge-loss` each commit in one write. Their later steps are completed by a repetition or by a running node. Each other conditional
write whose result is unused is followed by a read, or fails only if it is no longer needed.

**Cost.** None.

**Tests.** `test_paused_gateway_does_not_undo_the_revocations_in_a_new_etcd` in `tests/service/test_token_propagation.py`, and
`tests/cluster/backup/test_absent_gateway.py`.

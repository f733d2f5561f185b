# A rebuild excluded the restored rows of the cluster's own token

**Found by** an independent test of backups, as a regression of the exclusion of revoked senders.

**Symptom.** After `resume --accept-data-loss` and `restore`, rows that the `admin` token had sent were excluded as revoked.

**Cause.** `resume` replaces the cluster's tokens as a precaution, and the merge took that for a revocation.

**Failed attempt.** `restore` cleared a contribution's `token_digest` unless the backup listed the token as revoked. A later independent test showed that restored rows were then merged
after a deliberate revocation that the backup predates, or that follows the restoration. `take-over` still excluded the pending rows.

**Fix.** A token's record says why it was replaced: `precautionary_digests` are those that only `resume` or `take-over` has retired, and their rows stay valid.
When two records are merged, a token that either has revoked stays revoked, and the current token of a lost rotation is precautionary.

**Cost.** One optional field. A gateway of b9ffad89 drops it, and a backup lists every earlier token as revoked; both then exclude the rows, which is the safe side.

**Tests.** Three in `tests/cluster/backup/test_restored_tokens.py`, and `test_lost_rotation_revokes_the_earlier_token_but_not_its_own`.

**Open.** An independent test of that fix showed that a backup from after the recovery lists the precautionary replacement as a revocation. Its restoration excludes rows that are still pending, and names the reason.
A snapshot would have to record both kinds, and merge them over its predecessors (`test_rows_of_a_token_that_a_recovery_replaced_survive_a_later_backup`).

# A rebuild excluded the restored rows of the cluster's own token

**Found by** an independent test of backups, as a regression of the exclusion of revoked senders.

**Symptom.** After `resume --accept-data-loss` and `restore`, rows that the `admin` token had sent were excluded as revoked.

**Cause.** `resume` replaces the cluster's tokens as a precaution, and the merge took that for a revocation.

**Fix.** `restore` clears a contribution's `token_digest` unless the backup lists the token as revoked.

**Not changed.** `take-over` replaces the tokens too, and its pending rows of those tokens are excluded, with that reason.

**Test.** `test_restored_rows_of_the_clusters_token_are_excluded_only_if_the_backup_lists_it_as_revoked`.

**Open.** A later independent test showed that restored rows are also merged after a deliberate revocation that the backup predates, as in b9ffad89. A token's record does not say why it was replaced,
so `restore` cannot tell the two apart (`test_restored_rows_are_excluded_if_their_token_was_revoked_after_the_backup`).

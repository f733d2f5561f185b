# Hosts rebuilt from saved secrets accepted a revoked token

**Found by** a review of the documented limits against the promise that a revoked token stays revoked.

**Symptom.** With `secrets/` and a backup that both predate a rotation, the rebuilt cluster accepted the old token.

**Cause.** Only etcd and later backups record a rotation. No saved file can show that none has happened since.

**Fix.** When `cluster resume --accept-data-loss` starts an empty etcd, it stops the gateways, replaces every saved token, and
starts them again. Doing that in `restore` would have left the empty cluster open to the revoked admin token until then.

**Cost.** Clients need new tokens, unless the operator states with `--keep-tokens` that none was rotated after the last backup.

**Test.** `test_hosts_that_are_rebuilt_from_saved_files_replace_their_tokens_by_default` in
`tests/cluster/backup/test_backup_outages.py`.

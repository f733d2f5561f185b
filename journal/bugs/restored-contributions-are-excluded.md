# Restored contributions were pending, but never merged

**Found by** an independent test of backups. After a restoration without `--keep-tokens`, a forecast excluded the restored rows because their token "has been revoked".

**Cause.** A merge took every absent token for a revoked one, and a restoration omits the tokens on purpose.

**Fix.** A restoration records the senders of its contributions as omitted: not valid, and not revoked. Their rows are merged until that name is revoked. Marking the rows instead would have left no way to exclude them.

**Test.** The first of `tests/cluster/backup/test_restored_tokens.py`.

# An earlier snapshot brought back a named token that later ones lacked

**Found by** an independent test of backups, by reading. A token is revoked after snapshot 1, the cluster is lost, and a restoration omits it. `--snapshot 1 --keep-tokens` then made it valid, even after later backups.

**Cause.** The restoration joined the tokens of its snapshot with those of the newest, in case that was of an empty new cluster.

**Fix.** The tokens come from the newest snapshot that has a grid, and from the empty ones after it.

**Cost.** After a restoration without the tokens and a further backup, they must be created again.

**Test.** The first of `tests/cluster/backup/test_restored_tokens.py`.

# No backup was written while a storage group was down

**Found by** a review of the documented limits.

**Symptom.** A backup that needed one blob of an unreachable group failed, so nothing newer was saved during the outage.

**Cause.** An unreachable blob was retried once and then raised, whereas a lost one was omitted.

**Fix.** Both are omitted once two readings of the catalog need them, and the exit status is 1. Snapshots share their blobs, so a
later run completes the earlier snapshot. After the first unreachable blob, one query locates all the others; otherwise a silent node
would cost a timeout for each. A manifest that was unreachable stays so for that reading, or it could be copied without its blobs.

An earlier fix, for backups that failed beside a collection while a host was down, had been tested only with a patched
sequence. It is now also tested with a killed host and real collections.

**Tests.** `tests/cluster/backup/test_backup_outages.py`.

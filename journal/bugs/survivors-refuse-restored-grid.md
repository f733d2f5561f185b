# Coordinators that outlived the replica hosts never solved the restored grid

**Found by** an independent test of the operator's commands.

**Symptom.** The three replica hosts of five were rebuilt, and a backup was restored. Every forecast then missed its deadline until the
coordinators on the other two hosts were restarted.

**Cause.** A process's cached marks never decreased. The empty storage nodes had none, so the restored grid had its earlier incarnation, and a
`latest` behind the cached mark. A surviving gateway had the same cache.

**Fix.** A process that reads a lower mark than it has cached asks a majority of every storage group, and discards the cached one if none has it.
An acknowledged mark is on a majority of one group, so only a loss of those disks removes it. The process needs no message from `resume`. A restart
by `resume` was rejected, because it would miss a host that is cut off, and would have to survive an interruption.

**Cost.** While a group that alone has a cached mark is unreachable, each read of the marks takes up to 1 s longer. After a rebuild, an idle
process takes up to 32 s to read them again.

**Tests.** `test_gateways_and_coordinators_that_outlive_the_replica_hosts_serve_the_restored_grid` in `tests/cluster/backup/test_backup_outages.py`, and
`test_cached_mark_is_discarded_only_once_every_group_lacks_it` in `tests/cluster/catalog/test_metadata_loss.py`.

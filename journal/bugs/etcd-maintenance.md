# Smaller faults of etcd's supervision

**Found by** independent tests of the storage nodes and of the operator's procedures, mostly from reading.

| Fault | Fix | Test in `tests/cluster/etcd/` |
|---|---|---|
| Each restart kept 65 MiB in `replaced/`, until garbage collection had no reserve | A restart keeps none, and a full disk loses those that exist | `test_etcd_maintenance.py` |
| A read without a quorum copied up to five log files, more than the reserve | Only the files after the second newest snapshot are copied | The same |
| A hung member was not restarted while nothing was written, or without a leader | It is restarted after 15 s or 60 s | The same |
| etcd's space alarm never ended | The supervisor defragments and clears it. `dbSizeInUse` could not be the trigger: only writes update it | The same |
| `cluster apply` accepted settings on which etcd exits | They are refused by name | The same |
| `TDOPF_ETCD` could name a version whose stale reads move `latest` back | It is refused | `test_etcd_versions.py` |

## Fixes that etcd 3.5.30 lacks

Debian has no later build. Each upstream change was read in etcd's repository; none of the faults was reproduced.

| Upstream fix | Here |
|---|---|
| `snap/` is not fsynced after a received snapshot | The supervisor fsyncs it within 0.5 s. A power loss before that makes etcd exit on one member, which [a recovery leaves out](recovery-chooses-failing-member.md) |
| A leader that removed itself answers stale reads | A member that serves is never removed |
| `--force-new-cluster` with a database ahead of its log | Upstream only turns the panic into an error. That copy answers nothing in either version |
| Peer timeouts are not applied | The [restarts](../decisions/etcd-repair.md) of a lagging or leaderless member close its connections |

A member that stayed behind for minutes after a partition was not seen again in the trials of the
[fault audit](../measurements/fault-audit.md). Its second repair no longer costs the member's vote.

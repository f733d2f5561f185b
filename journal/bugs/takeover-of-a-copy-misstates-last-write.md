# `take-over` on a copy reported the time of the copy as the last write

**Found by** an independent test of the operator's tools, with `cp -r`. The time was after a lost publication, so the output said that nothing was lost.

**Cause.** It was the modification time of etcd's log.

**Fix.** It is the newest time in the grids' records and the log of changes. The log is a prefix of the cluster's, so nothing before that time is missing. `clock-state` was no option: a host that is cut off keeps writing it.

**Cost.** Studies and contributions do not count, so the time can be earlier than the true one. It is null for a cluster without any record.

**Test.** The first of `tests/cluster/supervisor/test_killed_commands.py`.

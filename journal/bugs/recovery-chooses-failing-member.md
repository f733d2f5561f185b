# A recovery kept choosing a member that cannot start

**Found by** reading the code; the tests below reproduced both forms.

**Symptoms.** After a power loss, etcd exited on one member's database, and every recovery started that member again. A
log that could not be read failed every recovery, even one that did not need it.

**Cause.** The plan ranked logs by position alone, and a read error ended the command that stops a member.

**Fix.** An unreadable log, or one on which etcd has exited twice, counts as a damaged disk, within the limits that
`docs/etcd-safety.md` gives. If the others cannot start without it, it is tried again after
`etcd.recovery_timeout_seconds`, because the cause may have been a full disk or a used port.

**Tests.** `test_recovery_leaves_out_*` in `tests/cluster/etcd/test_etcd_lost_logs.py`, and `test_etcd_recovery_plan.py`.

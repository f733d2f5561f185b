# A recovery returned to the log that `resume` had abandoned

**Found by** an independent test of the fixes to etcd's supervision.

**Symptom.** After `cluster resume --accept-data-loss`, the missing host returned while another rebooted. Its longer log won the
recovery, results published since the resume were lost, and the members served two histories.

**Cause.** A recovery ranked the logs by term and index alone, which orders only logs of one history.

**Fix.** It first compares the logs at the last entry that each two have committed. One that conflicts with a majority counts as lost,
and moves to `diverged/` when it rejoins. Any other conflict waits for more hosts, or for `--accept-data-loss`. An epoch in the
directories was rejected: a member that rejoins would have to record it before its first acknowledgement.

**Cost.** A recovery reads each log once more. Logs that no longer share an index cannot be compared, and are ranked as before.

**Tests.** `tests/cluster/etcd/test_etcd_abandoned_logs.py`.

# Moves gave up a vote too early, and `resume` waited after a failed start

**Found by** independent tests of the operator's commands: the second and fourth cases once each, the others by their reading of the code.

| Symptom | Cause | Fix |
|---|---|---|
| `move-node` stopped a replica although its new host had a full disk or no usable etcd | It checked only that the supervisor answered | That host now checks its free space, rewrites its configuration and, for etcd, runs the test that precedes a join |
| Of five replicas, a serving member was moved before an earlier successor had joined. Its own successor then had to wait, so a third fault stopped etcd | Three ready peers sufficed | The move waits until every other member has a vote and has started once |
| A moved member's log with writes that the cluster had lost went to `replaced/`, from which it can be deleted | Only a rejoin compared logs | The former host uses the same comparison, and `diverged/` |
| `cluster resume` with a bare majority waited 15 minutes if a member failed to start once | The supervisors do not keep the operator's statement, so their own recovery was blocked | The command repeats a recovery that is blocked again, and fails after the third |
| A host with a full disk could not vote on a change, or store a certificate | Only the configuration used `config-reserve` | Both use it |

**Cost.** A move of an etcd member starts one more temporary etcd. A running replica moves only to a host with 128 MiB free.

**Tests.** `tests/cluster/etcd/test_etcd_start_failures.py`, and the last in `test_etcd_abandoned_logs.py` and in `tests/cluster/supervisor/test_config_on_full_disk.py`.

**A test's timeout.** The setup of one test in `test_etcd_lost_logs.py` waited for the database's index to reach the log's. Under load, a readiness probe is hedged by a
deletion without effect, whose index etcd does not store: the database stayed at 44 and the log at 47 for 24 s. The test repeats its write until that is the last entry.

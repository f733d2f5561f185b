# The checker in CI knew no tokens, deletions, retention, backups or partitions

**Found by** a review of the tests. The recorders and checkers of the [earlier audits](fault-audit.md) were not in the
repository, and the campaign in CI only killed and paused processes. One audit missed a changed file that was read only once.

**Fix.** `testbed/history/campaign.py` runs three or five hosts in network namespaces, with frequent garbage collections. Each workload has a
grid, with a reader on every gateway. Every earlier rule applies to each grid, and to each incarnation of the deleted one.

| Workload | Further rules |
|---|---|
| Concurrent forecasts, corrections and withdrawals, at random and in a fixed sequence | Only a request withdraws a case; every 409 of a withdrawal or a first revision has a cause; revisions follow each other |
| Retention periods are set and removed | 410 only past a period, and never for the latest result; nothing is served past its period |
| A grid is deleted with a pending case, added again, and given the same forecast times | No case of the deleted grid is served or blocks a time; no late write reaches the new one |
| The read and submit tokens are rotated, with and without an overlap | A revoked token reads and changes nothing on any gateway; no valid one is refused |
| A study and a batch run across a publication; another of each is withdrawn or cancelled | A batch ends once, with its studies' statuses, and then accepts no more; its equal tables give identical results |
| Backups run throughout, and the last one from within a fault is restored | It has the same records and bytes, nothing later, and a stale `latest` |

The faults are the isolation, pause and loss with its disks of a leader's host, its clock a day ahead or behind, one cut link, the isolation of all
hosts, and the kill of all. The five hosts are two sites and a witness: a whole site is isolated or erased, and a second host is paused during the other faults of a minority.
A slow link (three hosts) and a slow disk (five, without sites) have campaigns of their own, in parallel: within the others, they took those past their timeout on a loaded machine.
A minority's fault lasts until every workload has run a whole cycle within it, so a slow machine covers as much as a fast one.
`coverage.py` checks that it did.

**Tests.** In `tests/cluster/history/`, each campaign runs one seed. `test_rules.py` and `test_checker.py` plant a
violation of each rule, including a changed file that is read once. `python -m benchmarks.history_campaign` runs other seeds and lengths.
The campaign found [one bug](../bugs/unconfirmed-leader-keeps-its-lease.md).

**Duration.** The two partition campaigns took 707 and 818 s, and each fault waited for the study workload. A gateway pauses a batch's upload for up to 6 s while
a priority forecast is pending, and the other workloads nearly always have one. The recorder gave up after 3 s, so one upload took 38 s and 19 attempts, and a cycle up to 61 s.

| Change | Why it weakens nothing |
|---|---|
| A repeated upload of a batch has a timeout of 9 s | The first attempt keeps 3 s, so uploads are still abandoned in that pause |
| A cycle's two batches, and the tables of each, are submitted concurrently | The requests are the same, and now also race with each other |
| Each partition campaign is two tests, with every second fault | Each has a fault of the majority, a restoration, and all coverage requirements of the whole. A fault no longer follows those of the other half, and [none follows the erasure](secure-audit.md#the-halves-of-the-partition-campaigns) |

At a load average of 30-46, the halves with sites take 207 and 206 s, and a minority's fault 19-34 s instead of 52-221 s. Those of three hosts take 181-256 s. The changes were not measured apart.
With one cycle in a fault, the only withdrawn study was once published first, which the coverage check reported. A cycle now repeats that withdrawal until one succeeds.
A campaign uses 5.2-5.8 cores, of which etcd has a quarter and the gateways a fifth.

**Not covered.** Ramp limits are in the [secure campaign](secure-audit.md). No campaign has model versions, the admin token's rotation, old disks or
several storage groups. A restored grid is not compared if it was deleted or added during the backup. The rule about tags still
relies on the coordinators' audit logs, and requires the rounds of every result there.

# Concurrent studies

**Problem.** At 2ed56e9 a grid solved one study at a time, on its leader, so more machines gave no more studies. A worker had
one solver per feeder and one session per grid, the only fence was the leader's epoch, and pending studies lived in the record
that every publication compares.

## Decisions

| Question | Chosen | Rejected, without a measurement |
|---|---|---|
| Where a study's master runs | Processes that each supervisor forks while studies are pending | Threads of a coordinator share its GIL with the forecast. A configured role needs a change of `cluster.toml` that 2ed56e9 refuses, ports, and memory while idle. More ordinary coordinators would each preload and probe for every forecast |
| The fence | The creation revision of a leased claim, and a compare-and-swap on the study's record | The leader's epoch: a change of leader would restart every study |
| A batch's progress | One key per study under its status, counted by etcd | Counters in the batch's record: every coordinator would conflict on it |
| Too little memory on a worker | The earliest claim evicts later ones, which replay their history | Refusal starves, and waiting in order of arrival deadlocks between workers |
| Validation of a batch's tables | When the study starts | A gateway would parse each a second time, two at once |
| Node voltages of a batch | Verified, and stored on request | They are four fifths of a study's bytes |

## Measurements

`python -m benchmarks.batch --tables 6` on `tdopf generate --seed 1503`, on eight-core virtual machines whose hosts took 0-35% of
their time. 32 and 256 cores count the workers' machines; three or four more ran the other roles. "32 in all" is four machines
with every role. Batches have 100 studies on 32 cores and 500 on 256. *Busy* is the workers' machines' share of time that was
not idle, from the submission to the last result; it includes network tunnels and stolen time. Each row is one run. The solver
changed between commits, so compare only rows of one commit. Every study of these runs was published.

| Design, commit | Cores | Studies/s | Of linear | Busy | Forecast alone, s | Beside a batch, s |
|---|---|---|---|---|---|---|
| All workers for each study, 4d825a3 | 32 | 0.64 | | 89% after the start | 2.12 | 2.48 |
| | 256 | 2.55 | 50% | 66% | 1.97 | 2.66 |
| | 32 in all | 0.54 | | 89% after the start | 3.27 | 3.09 |
| Groups, and a pause on the workers, edd2dd6 before its rebase | 32 | 0.75 | | 89% | 2.55 | 1.78 |
| | 256 | 3.88 | 65% | 71% | 1.75 | 2.26 |
| | 32 in all | 0.70 | | 88% | 1.73 | 1.84 |
| Copies from workers, 22b4e48 with 90b258c | 32 | 0.69 | | 83% | 2.06 | 1.92 |
| | 256, one host crashing | 2.55 | 47% | 51% | 1.65 | 3.26 |
| | 32 in all | 0.72 | | 86% | 1.57 | 1.68 |

Forecast times are medians of six or eight. The targets were 90% busy, 80% of linear and 15% slower. The first two are missed.
The third is met on 32 cores since edd2dd6, although the machines' noise exceeds it, and missed on 256.

**All workers for each study** cost 52 core-seconds on 256 workers against 40 on 32, or 2 ms for each further request. Workers were
idle half of the time, with 64 studies in progress.

**Groups** of four hosts, each with a copy of the feeders, kept 84-90% busy once they had their copies. Reading those from three
storage nodes took 28 of the batch's 129 s. Reading them from the workers that hold them cut the longest `route` phase from 24 s
to 7 s. The same commit as the groups raised the study coordinators from two to three per host.

**The last run on 256 cores does not show that gain,** because every worker of one host crashed every few seconds, 393 times
in all. Numba saves a kernel's index before its code, under a file name that an upgrade reuses, and a parallel compilation had
linked the previous version's code. Cached code is now named by its source digest. The host's group finished 80 s after the
others, so a group now avoids a worker that has restarted. Neither change has been measured on the machines. The other groups
were about 85% busy.

**Balancing** between primaries and standbys gained nothing on four similar machines: 0.686 and 0.719 studies/s with it, 0.691 and
0.714 without. It stays for unequal machines, on the evidence of a model only: with one machine of four at half speed,
utilization rises from below 65% to above 90% (`test_study_balancing.py`).

**The forecast** lost 0.2-0.4 s in its rounds while workers filled the gaps with studies, and nothing measurable once they kept
batches paused between its rounds. On 256 cores, twelve concurrent uploads of the batch from the same client machine added 0.26 s
to its ingest, and four added 0.11 s.

A further batch filled the storage nodes' 32 GB disks, so a batch that would take half of the free space is now refused.

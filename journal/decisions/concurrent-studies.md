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

Forecast times are medians of six or eight. The targets were 90% busy, 80% of linear and 15% slower. The
[latest runs](#latest-runs) miss the first two, and meet the third.

**All workers for each study** cost 52 core-seconds on 256 workers against 40 on 32, or 2 ms for each further request. Workers were
idle half of the time, with 64 studies in progress.

**Groups** of four hosts, each with a copy of the feeders, kept 84-90% busy once they had their copies. Reading those from three
storage nodes took 28 of the batch's 129 s. Reading them from the workers that hold them cut the longest `route` phase from 24 s
to 7 s. The same commit as the groups raised the study coordinators from two to three per host.

**The third run on 256 cores does not show that gain,** because every worker of one host crashed every few seconds, 393 times
in all. Numba saves a kernel's index before its code, under a file name that an upgrade reuses, and a parallel compilation had
linked the previous version's code. Cached code is now named by its source digest. The host's group finished 80 s after the
others, so a group now avoids a worker that has restarted. The other groups were about 85% busy.

**The forecast** lost 0.2-0.4 s in its rounds while workers filled the gaps with studies, and nothing measurable once they kept
batches paused between its rounds. On 256 cores, twelve concurrent uploads of the batch from the same client machine added 0.26 s
to its ingest, and four added 0.11 s.

A further batch filled the storage nodes' 32 GB disks, so a batch that would take half of the free space is now refused.

## Latest runs

The same benchmark with `--forecasts 8 --gap 2.5`, on db94243 with the changes named, where a study takes 14 iterations. Three
four-core machines ran storage and etcd. The batch beside the forecasts had 200 studies on 32 cores and 300 on 256. Each measured
batch began without copies or study coordinators, and all of its studies were published. Runs 3 and 6 had machines of their own.

| Run | Change | Cores | Studies | Studies/s | Of linear | Busy | Stolen | Upload, s | Forecast alone, s | Beside a batch, s |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | None | 32 | 100 | 1.08 | | 84% | 8% | 4 | 1.78 | 2.15 (+20%) |
| 2 | | 256 | 500 | 6.99 | 81% | 75% | 4% | 38 | 1.42 | 1.85 (+31%) |
| 3 | Copying pauses; balancer's gain 0.6 | 32 | 100 | 1.27 | | 89% | 1% | 6 | 1.60 | 1.78 (+11%) |
| 4 | | 256 | 500 | 6.66 | 65% | 76% | 6% | 38 | 1.50 | 2.04 (+36%) |
| 5 | Copying pauses; gain 0 | 256 | 500 | 6.94 | | 71% | 4% | 66 | | |
| 6 | 442f6f5 and 7737cee | 32 | 100 | 1.23 | | 88% | 4% | 6 | 1.77 | 1.81 (+3%) |
| 7 | | 256 | 500 | 7.17 | 73% | 76% | 4% | 51 | 1.67 | 1.74 (+4%) |
| 8 | | 256 | 130 | 4.31 | | 66% | 5% | 10 | 1.66 | 1.77 (+6%) |

Run 2 reaches 81% only because one host of run 1 had 20% of its time stolen.

**The bottleneck on 256 cores** is in two parts. The start and end of run 7 cost 7 points of *busy*: coordinators load the model
for 2-3 s, groups copy their feeders for up to 7 s, and the last studies leave workers idle. Between them the machines are 83% busy,
because a group waits for its slowest host, which is 95% busy while the others are at 60-90%. The upload is the next limit: it
bounded run 5.

**Balancing** moved feeders from busy primaries to their standbys, with an integral controller of gain 0.25 per study. In a model
with one machine of four at half speed, it raised utilization from below 65% to above 90%. On four similar machines it gave 0.686 and
0.719 studies/s against 0.691 and 0.714 without it. Runs 2 to 7 show no gain beyond the noise either: it needed 30-50 s to converge,
and each move compiles a feeder. 7737cee removed it. Much longer batches on unequal machines were not measured.

**442f6f5** pauses the copying of feeders, progress reports and claims for a forecast. The first of these gained nothing by itself
(run 4). The forecast alone varies by 18% between runs, so part of the gain is noise: on 256 cores, the median beside a batch
fell by 0.1-0.3 s, and the means of runs 7 and 8 are 8% and 10% slower than alone. Ingest still takes 0.12-0.18 s longer, and
verification and publication 0.06 s each.

| Run | Every forecast alone, s | Beside a batch, s |
|---|---|---|
| 1 | 1.78 1.79 1.59 1.59 1.66 1.86 1.96 2.02 | 2.26 2.54 2.50 2.19 1.95 2.15 2.11 2.11 |
| 2 | 1.59 1.54 1.20 1.42 1.35 1.72 1.38 1.66 | 2.63 2.45 1.79 2.18 1.78 1.93 1.85 1.77 |
| 3 | 1.46 1.66 1.51 1.64 1.52 1.86 1.60 1.88 | 1.72 1.98 1.74 1.86 1.78 2.03 1.74 1.92 |
| 4 | 1.57 1.53 1.35 1.50 1.50 1.61 1.46 1.58 | 1.99 2.12 1.97 2.41 2.14 2.38 1.86 2.04 |
| 6 | 1.90 1.85 1.57 1.67 1.61 1.82 1.77 1.98 | 1.97 1.92 1.73 1.81 1.59 1.86 1.80 1.92 |
| 7 | 1.58 1.72 1.67 1.77 1.74 1.52 1.58 1.68 | 1.77 1.83 1.66 1.74 1.71 1.92 1.62 2.02 |
| 8 | 1.67 2.08 1.33 1.66 1.39 1.66 1.26 1.73 | 1.85 1.94 1.81 1.84 1.69 1.63 1.77 1.51 |

## Restarts without a fault (1cdeef5)

A study that paused for a forecast between its routing and its setup asked for warm starts which that forecast had replaced on every
replica. A simulated cluster reproduces this, for single studies too. A worker now pins the warm starts that it reports. On real
processes, 24 study coordinators beside 15 forecasts 0.4 s apart then logged no restart.

## Shards (305359d, 5c29020)

Balancing had failed because it moved feeders. But eight groups already hold eight copies, so if they all divide the feeders alike, a
study can take each shard from any group. A queueing model of 32 hosts at 70-100% speed, with 500 studies and four seeds, compared the signals:

| A study chooses | Busy, of 2 / 3 / 8 candidates |
|---|---|
| Its own group | 85% |
| The fewest open studies | 85 / 86 / 83% |
| The shortest queue, averaged over a second | 84 / 82 / 78% |
| The shortest queue | 87 / 88 / 88% |
| **The least sum of open studies and queued jobs** | 88 / 88 / 89% |

Weights by a host's true speed, and four or six coordinators per host, gained nothing in the model. One host per group was
not built: a copy takes 22 ms per feeder, or 53 core-seconds, which would be 14% of such a batch.

The same two commits have the first study start every group's copying, and upload ten tables at once while the queue is short. Their
gains were not measured apart. `benchmarks.batch_hosts --hosts 28 --studies 330 --tables 6 --forecasts 5 --gap 1 --background-studies 250`
with 1,500 buses, 300 feeders and seed 1503, alternately on an idle 32-core machine:

| | Studies/s | Busy, % | Forecast alone, s | Beside a batch, s |
|---|---|---|---|---|
| 1cdeef5 | 6.26, 6.62, 6.45 | 95, 95, 95 | 0.53, 0.50, 0.49 | 0.77, 0.75, 0.68 |
| 5c29020 | 6.82, 6.73, 7.16 | 97, 95, 96 | 0.47, 0.47, 0.45 | 0.91, 0.74, 0.68 |

That is 6% more studies. This benchmark does not reproduce the 76% of separate machines: it has eight times their coordinators per
core, and no network. Its forecasts are 38-50% slower beside a batch before the change, and 52-95% after it. Neither was traced; the
uploader, etcd, the storage nodes and the leader share four cores there.

## Watches of the queue (a3d525f)

With 96 watchers, a write took 25 ms of the first etcd member's CPU instead of 3 ms, since every process started with that member. A study
makes four writes to the queue, so ten studies a second would by estimate take that member's one core. Now a coordinator stops watching
during a study of over a second, a supervisor polls while it runs all of its coordinators, study coordinators prefer the other members,
and a batch's study reports its progress every 5 s.

`batch_hosts --hosts 16 --studies 160 --tables 4 --forecasts 0` with 200 feeders, alternately at a load average of 16-39:

| bd4b3fb | Core-seconds of all etcd members | Upload, s | Studies/s |
|---|---|---|---|
| Without a3d525f | 14.1, 15.1, 13.5 | 5.7, 5.4, 4.7 | 7.66, 7.55, 7.80 |
| With it | 14.7, 12.6, 11.7 | 4.6, 4.5, 5.0 | 7.18, 7.94, 8.53 |

The ranges overlap, and the estimate had been a saving of 6 core-seconds. With 48 coordinators, polling the claim and reading the queue again
probably cost most of what the watch did, but their cost per study does not grow with the cluster. The members were not measured apart.

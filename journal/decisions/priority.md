# Study grids beside the priority grid

**Problem.** Two study grids that share the workers equally would triple the priority grid's latency; the target is 25%.

Workers run priority requests first, one feeder at a time. That leaves the studies' master problems competing for the
coordinators, so a case without priority also pauses between iterations while a priority forecast is
pending. Stopping it altogether was rejected, because forecasts in quick succession would starve it. For the same reason
it stops pausing once half of its deadline has passed.

The figures are from `python -m benchmarks.study_load --workers 8 --repeats 2` at e807be4. That script has since been
merged into `benchmarks.many_users`.

Three grids of 200 feeders, 200 readers, on a machine shared with other jobs:

| Latency, s | Samples | p50 | Maximum |
|---|---|---|---|
| Priority grid alone | 8 | 3.20 | 4.97 |
| Priority grid under load | 8 | 3.36 (+5%) | 8.38 |
| Study grids | 16 | 6.38 | 20.4 |

That pause lasted at most a second. At full scale the slowdown was 33%: each study still ran a round every second, and
parsed and scattered its next forecast. A case now pauses for up to 5 s, longer than most solves, and also before it loads.

| Setting, on a machine with a load average of 23-35 from other jobs | Alone, s | Under load, s |
|---|---|---|
| Full scale, 32 workers, 200 readers, pause of 1 s; consecutive forecasts | 3.18, 3.42 | 4.87, 3.65 |
| The same with the pause of 5 s | 2.48, 2.77, 3.13 | 2.85, 3.17, 2.97 |
| `many_users --workers 8 --readers 50` with 600 feeders on eight cores, with the leader's validation (gateway.md) | 1.72, 1.40, 1.54, 1.50, 1.47, 1.75 | 2.01, 2.16, 1.71, 1.68, 1.94, 1.95 |

The p99 of `latest` during those three full-scale solves was 32, 32 and 42 ms, and 21 and 22 ms in two more with
`worker.use_idle_policy`. The noise is as large as the target, so these figures do not confirm it.

Re-replication, the gateway's writes and screening later each got a pause of their own, of at most 8, 4 and 30 s. Since e745c47,
`PriorityControl` decides for all of them, with one limit of 6 s. [Concurrent studies](concurrent-studies.md) has the
measurements beside a batch.

## Who decides the class of work (8b3cd7f)

21 files still read `policy.is_priority` or passed it on. Now `catalog/priority.py` is its only reader in the cluster.

| Option | Outcome |
|---|---|
| Pass a `WorkClass` instead of the flag | The same parameter through the same functions, most of which only forward it |
| One set of loaders, quotas and parsers per class | A grid's model would be cached twice |
| **A context variable, and a field of `CaseTag` for the workers** | Chosen. A request or case enters its class once, and a bounded resource is a `PartitionedResource`. Calls to workers are qualified by build, so no upgrade mixes the two encodings |

A study's table on a priority grid is now parsed at the background niceness, where it had been given the grid's class.

Not measured: `--equal-priority`, and each of the two mechanisms alone.

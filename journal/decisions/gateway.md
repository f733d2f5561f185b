# The gateway

Every figure here comes from a 32-core virtual machine that other jobs kept at a load average of 7 to 55. Repeats of one
configuration differed by up to 2x, so read them as upper bounds. All were taken in this project's first version.

## Linearizable `latest` for many readers

**Problem.** `latest` must never move back, whichever gateway answers, and should answer 200 readers at p99 <= 20 ms. A
linearizable read through etcd's JSON gateway costs etcd 5-7 ms of CPU (transport.md), so one read per request cannot
serve even 400 requests a second on one core.

| Option | Outcome |
|---|---|
| Answer from an etcd watch or a short-lived cache | Rejected: a paused or cut-off gateway would return an older result |
| Join the read that is in flight | Rejected: it may have been served before a publication that the reader has seen elsewhere |
| Share only a read that starts after the request arrived | **Chosen.** A request waits for one to two reads, and etcd's load does not grow with the readers |

A stalled read delays the next batch by at most 0.1 s. Long polls use the watch only as a trigger, then read through the
same batches; their once-a-second rechecks are aligned so that they share one read.

Sequential requests, 200 each, with 80% of the machine busy:

| Request | p50, ms | p99, ms |
|---|---|---|
| `/healthz`: the gateway alone | 0.3 | 0.8 |
| `latest` | 6.6 | 13.5 |
| etcd read as a transaction, by member | 2.6-3.8 | 7.5-9.1 |
| etcd read as a range, by member | 2.2-3.4 | 4.6-6.3 |
| etcd serializable range | 2.7 | 6.5 |
| A majority read of the storage nodes' marks | 0.4 | 1.2 |

A serializable read is no faster, so the time goes to etcd's JSON gateway and not to Raft.

200 readers at 2 requests a second each, on two gateways, with no solve. The guess was that etcd's single thread or its
garbage collector caused the tail. Two alternating runs of each setting showed no effect above the noise:

| etcd setting | p50, ms | p99, ms |
|---|---|---|
| `GOMAXPROCS=1` (kept) | 7.1, 13.1 | 19.4, 37.2 |
| 1, `GOGC=400` | 10.6, 11.2 | 29.5, 36.0 |
| 4 | 12.5, 9.8 | 34.0, 30.6 |
| 4, `GOGC=400` | 12.3, 11.8 | 39.7, 33.6 |

The 19.4 ms run was the one with the fewest other runnable processes. An earlier run gave 70 ms, and 113 ms at 10 requests
a second per reader. `benchmarks.many_users` on 8-feeder grids with two workers gave p50 23 ms and p99 127 ms during the
solves, and a priority grid 26% slower (0.34 s to 0.43 s, three pairs); there the study grids publish four times a second,
so etcd also writes without pause. **The 20 ms target is not met**, and it has not been measured at full scale.

### The workers' scheduling priority

200 readers at one request a second each, during warm solves of 200 feeders. The whole cluster, with five workers, was
pinned to five cores and had precedence there over other jobs. The settings alternated in one running cluster, with three
solves and about 2,000 reads each.

| Workers | p50, ms | p99, ms |
|---|---|---|
| Niceness 0 | 13.7 | 66 |
| Niceness 5 | 12.7 | 72 |
| Niceness 5, and a 0.3 ms scheduler slice for etcd and the gateways | 13.0 | 44 |
| Niceness 10 (**chosen**) | 9.5 | 35 |
| `SCHED_IDLE` | 8.0 | 25 |

The solve times varied too much to show an effect. `SCHED_IDLE` was rejected because it leaves a worker 0.3% of a core
beside one busy process, against 10%, which risks missed heartbeats. Niceness applies within a scheduling group: all nodes
of a machine share the supervisor's session and so its autogroup, but in a container the workers also yield to every other
process. The import process went from niceness 10 to 19, to stay below the workers.

A second run, at niceness 10 and with etcd's backend batch interval at 5 s (transport.md), gave p99 41, 33 and 33 ms with
an etcd timer slack of 0.05, 10 (chosen) and 25 ms. The target is still not met.

At full scale on eight cores, with 200 readers at two requests a second and one solve per row in one running cluster:

| Setting | p50, ms | p99, ms |
|---|---|---|
| Niceness 10 (the default), first and last | 8.1, 8.8 | 34, 41 |
| And a 0.1 ms scheduler slice for etcd and the gateways; for the workers too | 8.3; 8.7 | 39; 40 |
| That slice, and no timer slack for etcd | 11.0 | 44 |
| `SCHED_IDLE` | 5.5 | 17 |
| `SCHED_IDLE` and that slice | 6.4 | 18 |

Only `SCHED_IDLE` helps, probably because the scheduler then counts a worker's core as idle when it places a waking
thread. It is the switch `worker.use_idle_policy`, off by default for the reason above: a process cannot leave that policy
again, and a starved solve misses its deadline, whereas a slow read is only slow.

Reading over gRPC gains 0.4 ms (interval-cost.md). Not tried: have each writer durably mark, on a majority of storage
nodes, the revision that it is about to replace. A reader could then validate a cached record with the 0.4 ms majority
read. It adds an fsync to every commit and changes the protocol that the promises rest on.

## Submission

Validation and the majority write run together, and the stored forecast is announced to the leader at once, so that its
parse overlaps the gateway's. A full-scale forecast that names every load (4 MB as Parquet) was accepted in 0.49-0.82 s in
six runs at a load average of 32. The gain of the overlap alone was not measured. Meanwhile the slowest 15 of 1,700
`/healthz` requests took 26-53 ms.

With a solve of 2 s, those reads alone exceed the 1% that the p99 allows: 17 per submission took over 20 ms. No call
holds the GIL for long, but the parse's threads take it so often that a handler of 1 ms needs 2-8 ms, for about 45 ms.
The event loop also spends 25 ms sending the table to the storage nodes.

| Option | Reads over 20 ms per submission |
|---|---|
| Unchanged | 17 |
| A GIL switch interval of 0.02 ms instead of 0.2 ms | 18 |
| And send batches of 256 KiB | 24 |
| And the parse's threads at niceness 5 | 22 |
| A parsing process per gateway | Not built: it needs its own copy of each name index, and supervision |
| The leader's parse is the validation, and the gateway parses only after a refusal or 0.5 s | Built and reverted |

That last option was measured in the many-users setting on a busy machine, two or three solves per version and policy.
Under `SCHED_IDLE`, 10 and 11 reads were slow during the ingest before, and 8 and 17 after. Under the default policy,
ingest and load took 0.27-0.39 s before and 0.36-0.80 s after: twice the leader missed the timeout, probably because its
parse competed with a study's master, which pauses only once the forecast is accepted. A parsing process is the next step.

A repeated submission is compared by digest and not validated again. Otherwise a retry after a model change could be
refused although its case exists.

## Readers must not starve the main job

Concurrent downloads of one file share one copy; 200 separate copies of a full-scale `nodes.parquet` would take over 10 GB.
Views such as voltage profiles run on two threads of their own, and each token has its own rate limit.

## `grid add`

The import runs in a child process at a lower priority, which writes its blobs straight to the storage nodes. Only the
manifest comes back, and registering it is the one atomic step.

| Grid | First import, s | Unchanged, s |
|---|---|---|
| 2,400 feeders, without workers loading them | 32.8 (pack 5.9, unpack and start 6.8, import 19.5) | 17.1 |
| 60 feeders | 9.3 | 4.6 |

This is the largest gap that `benchmarks.interfaces` shows on a small grid. Nearly all of the 4.6 s is four Python
start-ups in sequence: the client's readers (0.8 s), its packing processes (1.0 s), the import process (1.4 s) and the
engine processes (1.5 s). A spare import process on each gateway would remove one of them and hold its memory all year,
for a rare command that is inside its 60 s target, so it was not built.

## Command start-up

`--help` takes 0.11 s because the descriptions are in a table and no subcommand is imported. A client command takes
0.4-0.5 s, of which httpx and httpcore are 0.19 s. Importing urllib3 instead measured 0.10 s against httpx's 0.14 s, too
little for another dependency.

On a 60-feeder grid, in single runs: `generate` 6.0 s, `grid check` 8.7 s, `solve` 11.1 s, `verify` 8.2 s, `cluster up`
5.8 s. With an empty kernel cache, `solve` took 67 s and the demo's cluster start 56 s.

# The cluster's keys and thresholds at d66f95d8

The [architecture](../../docs/design/architecture.md) and [clocks](../../docs/design/clocks.md) notes give the design. This entry keeps the details that they once
restated from the code, and is not updated.

Workers run at a niceness of 10, or more if they outnumber the cores. Nodes keep the memory that they free for the next case; `GLIBC_TUNABLES` in the supervisor's environment overrides that.
A forecast's feeder values are compressed without loss into one buffer per column, which the leader and the relays only slice.

## The catalog

All keys are under `tdopf/v1/`, and values are JSON. Anything large is a blob that a record refers to by digest, so a
case takes about 1 kB of etcd. Garbage collection leaves each grid's newest 300 forecasts and 300 studies there, and moves
older records to compressed pages in the blob store, where they take about 220 bytes each and read as before.

| Key | Value |
|---|---|
| `grids/GRID` | The model version, policy, pending forecasts, `latest` and the newest failure |
| `models/GRID/NUMBER` | One model version |
| `cases/GRID/…`, `studies/GRID/…`, `studies-by-time/GRID/…` | One case; lists sort newest first |
| `study-queue/…` | The pending studies, and the claim of each running one under its study coordinator's lease of 5 s |
| `study-admissions/GRID/…` | Rewritten by each submission of a study, so that concurrent ones cannot overfill the queue |
| `batches/GRID/…` | One batch |
| `batch-statuses/GRID/…` | One key for each study of a batch, grouped by status so that etcd can count them |
| `archives/GRID` | The index of the older cases |
| `collector` | The coordinator that is collecting garbage, under a lease of 10 s |
| `collection-start` | Rewritten by each collection. A write that names new blobs compares its revision, and renews them if it has changed |
| `last-collection`, `collection-report` | The time of the last successful collection, and the findings of the last one |
| `reimports/GRID` | The claim of the gateway that imports the model again, and why that failed, under a lease of 15 s |
| `leaders/GRID`, `health/GRID` | The leader and its replication report, under the coordinator's one lease of 2 s (4 s at 1,000 workers) |
| `tombstones/GRID` | The record that a grid of this name was deleted |
| `cancelled-requests/ID` | Exists for seven days after a cancellation. Every transaction of that request requires its absence |
| `writes/…`, `case-writes/GRID/…` | The request that last wrote to a grid, a token or a bucket of cases. Their revisions decide `If-Match` |
| `history-id` | Random, and written before the first grid. It tells an old etcd log from a rebuilt cluster |
| `quarantine` | The blobs that garbage collection keeps while a manifest or an archive blob is lost, or after the restoration of a lost grid |
| `tokens/SCOPE` | That scope's token, and its last rotation |
| `named-tokens/record`, `named-tokens/generation` | The digests and grants of all named tokens; that record's generation, which every request reads |
| `changes/…` | Who changed what |
| `contributions/GRID/FEEDER` | The feeder's contributed rows, as blobs by forecast time |
| `progress/GRID`, `study-progress/GRID/…` | The iterations of the running forecast, and of each running study |

Every change is one transaction that compares the revision of `grids/GRID` or, for a study, of its own record. A coordinator's
transactions also compare the creation revision of `leaders/GRID` or of its claim, which is its *epoch*.

A storage node keeps a *tombstone* for 30 days for each blob that a collection deletes. Repair copies such a blob back only
if a majority of nodes holds it, a reader asks for it, or a later collection finds it referenced.

A case has these statuses:

```
queued ──> solving ──> published | failed | missed_deadline | withdrawn
   └─────> superseded | missed_deadline | withdrawn
```

A grid solves one forecast at a time, beside any number of studies. A worker shares each compiled feeder among them.
While any grid with priority has a pending forecast, workers run its requests first, and other cases pause before they
load and between iterations: for up to 6 s at a time and two thirds of the time in all, until half of their deadline has passed.

## Placement

Each feeder has a primary worker and a standby in another site or, with one site, another failure domain. Primaries are balanced by the CPU time that
the feeders took in recent solves. One worker's standbys are spread over many workers, so a loss adds a little to each.

The leader compares what each worker holds with what it should hold, and sends the difference. That one loop loads a new
model version, replicates warm starts, replaces a lost copy, and fills a joining or empties a draining worker. A worker
keeps a feeder until both of its new holders have it. A new leader recovers the placement from the workers.
A change of the workers moves no feeder during the first 5 s of a solve.

A worker keeps its state under the grid's name and incarnation. Every 10 s, and after a deletion, each coordinator has the workers drop
the grids that etcd does not have, and those whose epoch is from history that etcd has lost.

From the first byte of a priority forecast until it ends, these transfers pause, and so do the storage nodes' repair and
scrub. A pause lasts at most 6 s, and background work gets at least a third of the time however many forecasts arrive.

## Rounds and hedging

A feeder's state is a deterministic function of its forecast, its warm start and the requests so far. The coordinator
keeps those requests, a few numbers per feeder and round, and the standby already has the warm start.

1. A request is late after 1.75 times the round's median reply time, plus 20 ms. A worker that is still computing
   reports its CPU time, up to 2 s, and then has the median plus 1.75 times that. A study's request is late only after 10 s.
2. Its feeders are requested from their standbys, with the log. Each standby replays it and answers. The leader first waits for as long
   as it would take to encode those requests, at most 2 s, so that a slow leader does not add to its own load.
3. The first reply with the round's exact tag is used. Any other is discarded. A worker answers only if its reply in the previous round
   has the checksum of the accepted one.
4. While the primary is behind, both receive each round at once. When it catches up, the standby is no longer asked.

Workers that compute other bits, as other processors or library versions can, therefore cannot hedge for each other. The round waits for the
primary. If that is lost, or its delays add up to 0.5 s and a quarter of the attempt's duration, the solve starts again without it, from the
warm starts. Delays restart a case at most once.

Until a new warm start is copied, its standby has only an older one. A primary that is late then, and answers no
query for 0.2 s, is left out, and the solve starts again with the older warm starts for its feeders.

With relays, the coordinator sends each machine one array, and receives one. If a relay's reply is late or an error, the
coordinator repeats the request to each of that machine's workers. Those that have finished answer without computing again, so
only a worker that is itself late is hedged or demoted. Such rounds allow 40 ms more before a request is late.

A relay also reports when three quarters of its workers had replied. A machine that takes over 1.3 times the median during a
solve is then primary for fewer feeders, or for none, and regains its share over the next solves. This applies to at most
a third of the machines; the coordinator logs `slow failure domains get fewer feeders`.

A worker that does not answer a heartbeat within 3 s loses its feeders. It computes on a second thread, so it answers
during a long step. It refuses heartbeats while that thread hangs: one step has used no CPU time for 3 s, or over 120 s
in all. A worker that fails three times in a row to load its feeders is demoted for a minute. One that gets a storage error solves
nothing until it reaches a writable storage group again.

A worker that falls more than half a solve behind in two
consecutive solves of a grid is demoted: it holds no feeders for `demotion_seconds`. At most a quarter of the workers are demoted
for slowness.

If a worker raises an exception, its standbys take over for the rest of the case, and it is demoted, unless that would
demote more than half of the workers. The case fails only if a second worker raises the same exception in the same
feeder, or if every worker has raised one. `MemoryError` and `OSError` are never taken for the feeder's fault.

## Screening outages

The passes of a secure case and the screening of a published result use the same stateless call. The coordinator divides the outages
into two shards for each of up to 64 workers (4 for a batch's study), and sends the operating point in parts that workers cache by their SHA-256.
A reply must name those digests and exactly the shard's outages. An outage's findings do not depend on its shard, so any worker may repeat one.

| Event | Response |
|---|---|
| A call fails, or the worker's failure domain falls silent | The shard goes to the next idle worker |
| A priority forecast's shard takes twice the median plus 0.2 s, or 1.5 s before any has finished | It is hedged on an idle worker; the case then avoids a worker that was overtaken. Other work is hedged after 10 s |
| A round of feeders of the same or a higher class arrives | It interrupts the shard within one step: about 1 ms, or one outage that needs Newton's method |
| A shard raises an exception twice | The screening fails |

## Losing a machine

While a priority forecast is pending, every coordinator probes each failure domain every 50 ms. A domain is *silent* when
six probes in a row, to different processes of it, have no answer, unless most domains are. The host's supervisor is one of
them, so a machine whose nodes are merely busy is not silent. Silence is only a suspicion:

- The requests to a silent domain's workers are late at once.
- If the leader's domain is silent, another coordinator deletes its key and takes over, at most once in two minutes per
  grid. It has already loaded the model, the master's warm start and the forecast, if the grid has 100,000 nodes or more.
- The new leader starts the case again. It sends the same requests as its predecessor, so the surviving workers answer
  from their records, and only the lost machine's feeders are computed again.

## Slow hosts

The supervisors of the etcd members' hosts sample every host: every 5 s, twice a second while a forecast is pending, and faster after a slow sample.

| Sample | Is evidence after | Does not count |
|---|---|---|
| An echo of 256 KiB, unless the address is a loopback one | 2 in a row over 0.5 s, 3 over 0.1 s or 8 over 15 ms | Round trips, stalls of either process, and other traffic on a fast link |
| An fsync beside the host's replicas, or one of its etcd member | 3 in a row over 0.2 s, or 8 over 50 ms | |

A supervisor votes against a host whose evidence is also four times the typical other host's samples, and keeps that vote for 20 s.
With the votes of a majority, the host is slow, and health names it. So equally slow hosts are not, nor are the two ends of one bad path.

| It has a slow | etcd's leadership | A grid's leader | Its workers |
|---|---|---|---|
| Disk | Moves at once | Moves between cases | Continue |
| Link | Moves at once | Moves at once | Count as lost, unless no others answer |

Its replicas keep their votes, and no request waits for them while a majority is faster. Its gateway keeps serving, but
behind a slow link it fails `/readyz`, so clients and load balancers prefer another.

## Where studies run

While studies are pending, each host with workers runs *study coordinators*: processes named `studies+N`, which have
no port and exit after an idle minute. Each claims one study at a time, and solves its master problem on the workers that
already hold the grid's feeders. A claim ends 5 s after its process or host is lost, and another process then solves the
study again. Every write compares the claim, so a study gets exactly one final status. One whose solve has been
interrupted ten times fails. While the disks are full, an interrupted study waits and is not started again.

For a large batch, a cluster of 64 or more workers is divided into *groups* of hosts, each with at least 32 workers and 16 studies, and at most
about 1.25 million feeder nodes per host. Each group borrows its own copy of the feeders, which takes the memory of one more replica
until three minutes after its last use. All groups divide the feeders into the same *shards*, and a study takes each shard from
a host with little load, so a slow host gets fewer studies.

A worker *pins* the warm starts that it has reported to a single study for 100 s, from up to eight publications, so a forecast that is
published meanwhile does not restart the study.

Settings bound the studies that a host coordinates, and their memory in each worker.
Performance has the measured throughput, and the delay of a forecast beside a batch.

## Clocks

Every 2 s, each supervisor reads the clocks of all hosts. The true time is no earlier than what a majority of them has
reached, and no later than what a majority has not passed. Gateways and coordinators use this *cluster time* in place of
their own clock. `tdopf health` reports a host that is over 2 s from it, and the absence of a majority that agrees.
Before it dates a submission, a gateway has a majority of the etcd members' hosts confirm its time, or answers 503.
After a reboot, a coordinator needs that confirmation before it takes a grid or a study. So does any request on a host whose wall clock has
just jumped ahead, or whose time is behind that majority's, as after a suspension.

| Decision | Uses |
|---|---|
| A result is past its retention period | The lower bound now, against the upper bound that was stored when the case ended |
| A deadline has passed | The lower bound, or the monotonic clock since a process first saw the case |
| Timestamps, and `stale` after two intervals | The last time on which a majority agreed, advanced by the monotonic clock of the reachable host that is furthest ahead |
| An unreferenced blob is past its grace period | Each storage node's monotonic clock, for its own copy only |

While no majority agrees, as with one of three hosts down and another wrong, deletion waits and everything else continues.
The lower bound keeps advancing with the monotonic clock, and a supervisor keeps the last agreed time across its restarts. If no host remembers one,
the lower bound is the earliest clock of the answering hosts, provided that they include a majority of the etcd members. The upper
bound follows the later clock, so the retention period of a case that ends meanwhile can start as late as the first garbage collection
after a majority agrees. A file whose period has ended
only in another host's time gets 503. A result that is late only in another host's time is not published: its case stays pending until a host
finds it overdue or the clocks agree.

A host whose monotonic clock jumps ahead takes its peers' time at its next comparison.
If every remaining machine reboots or is paused at once in that state, nothing tells which clock is right. Timestamps then follow the later one after a
reboot, and the earlier one after a pause. `stale` may be wrong until the next publication, which is an open defect.

A cluster on one machine has one clock, which is its own majority. There, a jump of the clock and the time for which the cluster was
stopped or suspended do not count towards a result's age, so a corrected clock shortens no period, even after a restoration
or the addition of hosts. A result that is published
while the clock is ahead is kept longer by that error.

Results stored by 0.1.0 have no upper bound, so their
period runs from the latest of their arrival, their end and their forecast time. A host cannot connect, and counts as
down, if its date is past its certificates' ten years or, in a cluster that 0.1.0 created, a year before they began.

# When to hedge

**Problem.** Rounds last from 1 ms to seconds, depending on the grid and the iteration, so no fixed timeout fits, and a
heartbeat is far too slow.

**Rule.** A request is late after 1.75 times the round's own median reply time plus 20 ms (200 ms for the release, which
includes an fsync). The constants were reasoned, not tuned: four of five fault-free warm solves at full scale sent no hedge.

- A late request goes only to a standby that has finished its own share. Otherwise a slow round would double its own work.
- The late primary keeps receiving rounds, so it returns by itself. Its standbys get each round at once until then, and the
  wait is paid once.
- A replay runs step by step below the standby's own work, and stops when the round has ended without it.
- Before the median is known, the first version used a fixed timeout, which failed at 1,000 workers: see `fan-out.md`.

## Measurements

At full scale with 32 workers, the audit log shows one round of 443 ms instead of about 200 ms when a worker is paused, and
one of 451 ms when a machine of four is stopped. The later rounds of those solves took their usual time.

Added latency in seconds from `python -m benchmarks.faults`, with 200 readers, on a shared machine:

| Fault | 200 feeders, 8 workers: lower median and maximum of 4 | Full scale: both samples | Target |
|---|---|---|---|
| Worker killed | 0.36, 1.46 | 1.2, 2.5 | 1 |
| Worker paused | 0.76, 1.10 | -1.5, 6.5 | 1 |
| Worker ten times slower | 0.09, 1.68 | 2.4, 8.8 | 1 |
| Straggler in every iteration | 2.9, 6.9 (20 readers) | 0.5, 10.8 | 3 |
| Machine lost | 0.15, 0.47 (20 readers) | -3.3, 8.9 | 3 |
| Leader's machine lost | 4.2, 4.7 | 6.6, 7.2 | 8 |
| Storage node lost | -0.34, -0.08 | -3.9, 1.3 | 3 |
| etcd member lost | -0.26, 0.12 | -3.3, -0.2 | 3 |

Every case was published with no cold start, and objectives agreed within 1.3e-7.

**The full-scale column cannot confirm the targets.** Another job took up to 24 cores at times: several slow samples were
already slow before their fault began. The method was also flawed. It alternated two tables and assumed equal work, but
one table took 21 to 37 iterations, depending on the warm start. The benchmark now pairs each forecast with a study case
from the same warm start; the table has not been measured again that way.

The straggler target is missed regardless: each iteration pays about 0.75 of a round, roughly 170 ms at present, or 3.5 s
a solve. That shrinks with the round time.

## Uneven rounds

With deferred feeder steps, a round takes 10-100 ms, and a worker whose feeders need more steps can exceed the threshold
without being slow. Its standbys would have to replay the whole solve to repeat that work. So the leader asks a worker that
is about to be late for its CPU time in this round, which then replaces the median. A paused, throttled or cut-off worker
reports little or nothing, and is hedged as before. The report is capped at the solve's longest median, for a core that is
itself slow. Nine consecutive fault-free solves at full scale sent no hedge; the rule was not timed against its absence.

## An unbiased comparison

The study that served as a forecast's reference always ran first, and left its parsed table in the leader's cache. With
no fault at all, the forecast was 0.5 and 1.3 s faster. Two studies would be symmetric, but are not the main job; twin grids
double the memory. Solves are deterministic, so two new clusters now solve the same forecasts in turn, and each forecast has
its fault on one of them, alternately. `many_users` does the same with its load.

`faults --workers 8 --failure-domains 8 --repeats 2 --readers 50` on eight cores, with 600 feeders and 3,000 buses, which
is the full-scale load per worker. A fault-free solve took 1.5-1.6 s, and every objective was identical:

| Fault | Added latency, s |
|---|---|
| None | -0.07, 0.15 |
| Worker killed | 1.01, 1.15 |
| Worker paused | -0.08, 0.14 |
| Worker ten times slower | 0.34, 0.46 |
| Straggler in every iteration | 1.05, 2.35 |
| Machine lost | 0.14, 0.37 |
| Leader's machine lost | 3.96, 4.07 |
| Storage node lost | -0.13, -0.03 |
| etcd member lost | -0.11, 0.04 |

A killed worker cost far more than a paused one, because it restarts within the solve. The leader then moved feeders, each
model that a worker loaded delayed a request by up to 80 ms, and each new standby replayed the solve. Now a change of
the workers moves nothing during the first 5 s of a solve. The same five forecasts with a kill took 1.91, 2.15, 1.78, 3.77
and 1.60 s before, and 1.52, 1.63, 1.35, 2.13 and 1.42 s after. In exchange, a lost worker's feeders have one copy for up to 5 s longer.

## Heartbeats

Both coordinators probed every worker each second, and an idle cluster of 32 workers used 79 core-seconds per five minutes.
A worker is now probed when a call to it fails or stays unanswered, and otherwise every 5 s. With that and less frequent
election polling it uses 48-51, of which etcd takes 35.

## Hedges without a fault

At 256 workers, 2ed56e9 sent hundreds of hedges per solve of the real day. Four causes were removed together (5835d90):

- A late relay had all of its workers hedged. See `fan-out.md`.
- A worker's CPU report was capped at the solve's longest median, which one expensive feeder exceeds, and no report was
  requested in the first round. The cap is now 2 s. A slow core is left to the placement, which balances CPU time.
- A worker that shares its core looked throttled. Its timeout is now the median plus 1.75 times its CPU time.
- The timer could run before the callbacks of replies that had already been received.

| Hedged requests per warm solve, on the machines of `fan-out.md` | 30ef16d | 2ed56e9 |
|---|---|---|
| Real day, 256 workers | 0, 0, 0, 0, 0 | 271, 380, 397, 371, 115 |
| Generated, 256 workers | 0 in all seven | 120, 189, 81, 299, 400, 116, 138 |
| Generated, 960 workers | 0, 0, 0, 0, 57, 0, 53 | 0, 462, 0, 0, 0, 0, 0 |
| Generated, 32 workers, no relays | 0, 0, 0, 48, 72, 0, 48 | 24, 67, 0, 305, 46, 0, 22 |

At 32 workers, one late worker is 24 requests. The remaining cases are probably virtual cores that wait for their host.

## A pause directly after a publication

The copying of warm starts yields to the next forecast, so during a forecast that follows at once, a standby has only the
older one. It cannot replay the primary's requests from that, and the round waited for the heartbeat's timeout.

| Option | Verdict |
|---|---|
| Replay the requests from the older warm start | No: a step is relative to the previous reply, which would differ |
| Start every feeder from the newest warm start that has two copies | No: results and iterations would depend on timing without any fault |
| Let the copying continue during the forecast | No: it competes for the network, and only shortens the exposure |
| **Leave out a late primary that answers no query for 0.2 s, and start the solve again** | Chosen, but only if an older warm start exists; a cold start costs more than the wait |

With 400 feeders and six workers on a loaded machine, the paused forecast took 4.2, 5.5 and 4.9 s longer than the preceding
fault-free one at 2ed56e9, and 1.4, 1.1 and 0.5 s longer at 18bac7c. Most of what remains is the repeated part of the solve.

## A slow leader

On 128 cores without relays, a forecast [sent up to 1,959 hedged requests](../measurements/time-breakdown.md#several-machines). The feeders of one late machine have their standbys on nearly every
other worker, and the leader encodes a history for each on its event loop. That took longer than the delay that it was to avoid, and made the next replies late.

| Option | Verdict |
|---|---|
| Encode the histories on a thread | Not built: it shares the GIL, and the standbys would still replay the solve for nothing |
| Give a worker's feeders few standbys | Not built: a lost worker would double the load of those few |
| A fixed budget of hedges per round | Not built: a lost machine needs all of its hedges at once |
| **Wait until the delay exceeds the leader's own time for the hedges** | Chosen. Waiting and hedging then cost at most about twice the better of the two. The time is the attempt's mean per history, which the setups give before any hedge. A failed request or a silent machine is still hedged at once |

The simulation has 128 workers on 16 machines, 1,200 feeders and 15 rounds. A history takes the leader 2 ms, or 10 ms if it is slow; these are assumed. On an idle core, selecting and encoding one feeder's forecasts with an hour of look-ahead takes only 0.11 ms, so the wait is usually short. Virtual seconds per solve, and hedged requests:

| Fault | Leader | Without relays: before; after | With relays: before; after |
|---|---|---|---|
| In each round, one machine pauses for 0.15 s | Normal | 3.8 (907); 2.8 (81) | 2.9 (0); 2.9 (0) |
| The same for 0.28 s | Normal | 4.1 (1,721); **5.7** (907) | 5.7 (925); 4.2 (0) |
| The same for 0.28 s | Slow | 13.4 (936); 5.5 (0) | 13.1 (908); 4.4 (0) |
| One worker pauses for good | Normal | 1.03; 1.05 | 1.23; 1.26 |
| One worker pauses for good | Slow | 2.96; 3.05 | 1.61; 1.69 |

The one clear loss is the rule's worst case: a pause that ends just after the wait. Relays did not prevent the flood, as the known issue had claimed.

With 128 workers and 256 feeders on three contended cores, a warm solve took 19 core-seconds, and sent at most four hedged requests. The workers' event loops took 2.5 ms per request, with spans logged.
Half of the total was in the other roles. No single cost stood out, and nothing else was changed.

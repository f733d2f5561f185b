# A thousand workers: flat fan-out against relays

**Problem.** The coordinator sends and receives one TLS message per worker and round. The target is 20 s with 1,000 node
processes. All figures are from one 32-core virtual machine that other jobs shared, with 16 failure domains.

    python -m benchmarks.faults --workers 1000 --failure-domains 16 --compare use_relays=true,false --faults machine-lost

| Workload | Flat | Relays |
|---|---|---|
| A round with almost no computation (2,400 small feeders, stand-in solver) | 190-380 ms | 60-120 ms |
| Full scale, warm forecast, one sample each | 15.0 s (24 iterations) | 14.5 s (19 iterations) |
| The same with one domain stopped in mid-solve | not measured | 14.2 s (17 iterations), no cold start |
| Full scale, cold, just after start-up | not measured | 26.1 s |

With 31 workers per core the workers' CPU sets the time, and the two cannot be told apart. The first row is what remains
when workers have cores of their own. **Relays are used wherever a cluster has them,** by default above 64 workers. In
that first design, a slow worker got its whole machine hedged.

## What broke at 1,000 workers

| Symptom | Cause | Change |
|---|---|---|
| Leases expired while models loaded | etcd and the coordinator each had the CPU weight of one worker in a thousand | Workers raise their niceness until together they weigh no more than one process per core |
| Storage reads timed out for over 15 s | First blamed on the same starvation, wrongly: 4,800 model reads arrived at once, each hedged to all three replicas | At most 64 workers load at a time |
| The leader lost its lease in the release round of most cases; latency 25-49 s | Withdrawing overlapping requests was quadratic in the worker count | An index by feeder. Alone, this did not cure it |
| The same | The round takes 4 s for everyone, so a fixed 1 s timeout hedged 400-700 requests | The timeout grows with each reply; the release uses the relays; the lease is 4 s. Applied together: no lease lost in 7 cases, and no hedge in a fault-free warm one |

The release round still takes 3.5-5.5 s of the total here, and stores one blob per worker. It was not profiled.

## The batch scheduling policy

With 32 workers on 32 cores, a worker that wakes preempts the coordinator in the middle of sending. With a stand-in solver
that computes for 35 ms, the median round took 63 ms; with `SCHED_BATCH`, 46 ms; pinned to cores, 49 ms; with both, 46 ms.
That is one solve each: two further repeats coincided with other load and ranged over 65-157 ms in no consistent order.
Workers use `SCHED_BATCH` and are not pinned, since pinning under that load caused hundreds of hedges.

## One array per machine

**Problem.** On separate machines, 2ed56e9's event loop took 75 of a round's 83 ms at 960 workers. Its relays only bundled
requests, which the coordinator still built, encoded, tracked and decoded one by one.

A relay now splits one request and concatenates the replies. The question was what happens when one of its workers is late.

| Option | Verdict |
|---|---|
| The relay replies in part after a timeout of its own, and the coordinator collects the rest | Not built: a second lateness rule, and state in the relay |
| **The coordinator repeats a late or failed relay request to each worker**, which answers from its first execution | Chosen. The relay has no state, and a faulty relay, a faulty worker and a lost machine all take the one direct path |

The figures below are from eight-core virtual machines: 32 for workers (4 for 32 workers), three for etcd and storage, and
two for coordinators. An empty call to all 32 relays takes 7 ms. A virtual core waited for its host for 1-32% of its busy time,
depending on the machine, so single samples vary widely. No change was timed alone in alternation; each row compares
consecutive runs.

| Change | Effect |
|---|---|
| Arrays, for setups and finalization too (5835d90) | Event loop per round at 960 workers: 11-57 ms. **The round did not become shorter:** 46-121 ms |
| Fewer feeders on slow machines, and 40 ms more slack for relays (18bac7c), applied together | Event loop 9-16 ms; round 31-78 ms, median 39 |
| No cycle collection in a coordinator during a forecast (87ca72d) | One collection of 30-60 ms follows the publication; 2ed56e9 spent 0.22 s within a case |
| Routes chosen between cases (3f9c370) | Creating an attempt takes 4 ms instead of 13 |
| Cached array headers (5835d90) | 12,000 arrays of about 1 kB encode in 21-29 ms instead of 34; no gain at 6 kB |
| Setups encoded on a thread (5835d90) | Keeps the event loop responsive; the thread shares the GIL. Sending takes 70-90 ms, and 0.7 s at ten times the size |
| Eight warm starts per call instead of two (3f9c370) | Not measured. Before it, replication cost the workers 1.4-1.6 core-seconds |

The wrong guess was that the coordinator set the round's duration. With its work removed, a trace showed most machines
finishing 256 workers' rounds in 7-10 ms, and four in 24-32 ms. Their CPU times were at most 40% above the median, so
balancing by CPU time did not notice them. Hence `capacities.py`. It uses the time of a machine's third quartile, so that one
slow worker or feeder has no effect. The slow machines change from minute to minute, and a round still takes three times
the typical machine's time. These forecasts were seconds apart; at five minutes, the prediction may be worse.

With 32 workers on one loaded machine, transport and threads cost a worker 2 ms of CPU per round, of 35. The slowest worker
computes 1.26 times the mean, of which placement explains 1.10. Neither was changed.

### Results

30ef16d against 2ed56e9, alternately on the same machines and tables, with `tdopf generate --seed 9127`. At 256 and 960
workers, 30ef16d has eight further storage groups on the workers' machines; without them, verification takes 0.2 s longer.
The commits differ in the solver and in storage too. Every warm sample, in seconds:

| Workers, cores | 30ef16d | Median | 2ed56e9 | Median |
|---|---|---|---|---|
| 32, 32 | 1.93, 1.86, 1.59, 2.24, 2.24, 1.74, 2.32 | 1.93 | 3.04, 2.78, 2.95, 3.78, 2.97, 3.18, 3.29 | 3.04 |
| 256, 256 | 1.82, 1.71, 1.22, 1.62, 1.42, 1.24, 1.13 | 1.42 | 2.38, 2.39, 2.17, 2.79, 2.65, 2.51, 2.44 | 2.44 |
| 960, 256 | 1.47, 1.42, 1.38, 1.54, 2.36, 1.21, 1.78 | 1.47 | 4.13, 4.84, 4.13, 4.28, 4.17, 3.86, 4.34 | 4.17 |
| The real day at noon: 256, 256 | 1.29, 1.19, 1.32, 1.67, 1.64 | 1.32 | 2.50, 2.70, 3.65, 4.27, 4.42 | 3.65 |

**256 cores are 1.36 times as fast as 32, and the target was 2.** The master takes 0.35 s, and ingest, assembly, storage and
publication another 0.35 s, at any size.

With 960 workers, every process of one machine was stopped for 7 s, 0.7 s after the submission (1.2 s for 2ed56e9):

| Lost machine | 30ef16d | Median above the fault-free one | 2ed56e9 |
|---|---|---|---|
| Workers | 2.18, 3.20, 2.16 | 0.7 | 5.19, 6.24, 6.76 |
| The leader's | 3.87, 3.81, 4.34 | 2.4 | 6.56, 6.55, 7.49 |
| The client's gateway, with etcd and storage | 2.11, 2.16, 2.12 | 0.7 | Not measured |

The third sample of the first row sent no hedge, so that machine probably held no primaries; the other two add 0.7 and 1.7 s.
The lost leader is replaced after 0.6 s, but its successor's first solve is slower than a usual one, which misses the target of 2 s.

### Ten times the size

`tdopf generate --buses 78484 --feeders 24000 --seed 9431` has 41 million nodes in distinct feeders. `grid add` took 516 s on
an eight-core gateway. On 256 cores, 30ef16d published all six forecasts: 17.7 s cold, then 10.51, 10.42, 8.97, 11.13 and
10.51 s in 16-28 iterations, against a target of 10 s. The master takes 2.9-4.4 s, ingest 2.1-2.9 s and the rounds 1.6-2.9 s.
2ed56e9 was not run on this grid.

90b258c had taken 21.9 s cold, then 28.7, 13.7, 17.5, 11.0 and 10.3 s, the first four while storage groups were being added.
Its event loop spent a quarter of the time on replication plans and health reports, whose rate is now bounded (d98dceb).

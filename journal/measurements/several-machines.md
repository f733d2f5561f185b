# Scaling and fan-out on several machines

Grid: `tdopf generate --seed 702`, unseen in development: 12,000 buses, 2,400 feeders, 4.10M nodes. Command:
`python -m benchmarks.remote_job GRID_DIR --tables ...`. The machines are 8-core virtual machines (AMD EPYC) with a round
trip of at least 3 ms. Their traffic passes through a tunnel that uses their own cores, and their processors may differ
by up to a factor of two, so these figures do not compare with those of one machine. At cc6642e each experiment had its own
client machine; before that, one drove both at the same time.

## Scaling (cc6642e)

Storage, etcd, coordinators and gateways have five machines of their own. Up to 32 cores the workers are on four
machines, and beyond that eight to a machine. One cluster was reduced from 256 workers to 4 with `tdopf cluster scale`,
and then enlarged again. Each size solved tables 2, 1, 2 and 3 warm in both directions, with flat fan-out unless stated.
Every forecast was published, with no cold feeder and no restart. Latencies are in seconds, with the iterations in
parentheses; the last five columns are medians of the eight, which [the figure](../../docs/scaling.png) shows.

| Worker cores | Reducing | Enlarging | Latency | Feeders | Verify | Master | Round, ms |
|---|---|---|---|---|---|---|---|
| 4 | 10.4 (18), 9.8 (21), 10.0 (18), 9.0 (17) | 10.2 (24), 8.9 (17), 10.0 (18), 9.1 (15) | **9.9** | 5.94 | 2.41 | 0.71 | 321 |
| 8 | 19.5 (88), 6.0 (18), 6.0 (17), 6.3 (18) | 7.3 (21), 6.8 (17), 7.3 (21), 6.4 (18) | **6.6** | 3.58 | 1.85 | 0.68 | 177 |
| 16 | 5.4 (27), 3.6 (17), 4.2 (17), 3.4 (15) | 5.0 (17), 4.9 (18), 5.4 (18), 5.0 (18) | **5.0** | 2.02 | 1.38 | 0.66 | 102 |
| 32 | 4.3 (26), 3.3 (17), 3.7 (22), 3.0 (18) | 4.4 (18), 6.2 (18), 6.4 (16), 5.6 (16) | **4.4** | 1.46 | 1.25 | 0.76 | 76 |
| 64 | 3.6 (28), 2.5 (17), 3.2 (29), 2.5 (15) | 4.1 (32), 3.2 (16), 3.7 (20), 3.2 (15) | **3.2** | 0.99 | 0.57 | 0.84 | 48 |
| 128 | 3.4 (30), 2.4 (17), 2.5 (17), 2.5 (15) | 8.6 (88), 2.9 (18), 2.7 (17), 2.6 (18) | **2.7** | 0.88 | 0.52 | 0.72 | 42 |
| 256 | 3.9 (26), 3.4 (17), 4.4 (30), 3.3 (15) | 3.6 (21), 3.2 (17), 3.6 (21), 3.1 (18) | **3.5** | 1.14 | 0.72 | 0.88 | 57 |
| 128, relays | 4.5 (49), 3.0 (28), 2.4 (16), 2.5 (15) | 2.9 (18), 3.1 (21), 2.8 (18), 2.6 (17) | **2.8** | 0.84 | 0.52 | 0.79 | 39 |
| 256, relays | 3.5 (22), 2.8 (17), 3.0 (19), 2.7 (15) | 4.6 (24), 3.2 (17), 3.4 (18), 3.0 (15) | **3.1** | 0.81 | 0.80 | 0.80 | 47 |

A cold forecast took 7.2 s (45 iterations) on 256 cores with relays. Little is gained beyond 64 cores. The limits:

- **Serial work, about 1.4 s:** the master's 0.8 s, and 0.6 s of ingest, assembly and publication.
- **A round stops at about 40 ms,** where linear scaling from 4 cores would give 5 ms at 256. It waits for the slowest
  worker and for one reply from each, so flat fan-out is slower at 256 workers than at 128. Relays recover most of that.
- **The verify phase stops at 0.5 s,** and rises to 0.7-0.8 s at 256 workers. Each worker writes its node voltages to
  the same three storage processes, which is the probable bound.

Two effects are not limits of the hardware, and neither is fixed:

- **Enlarging a cluster unbalances the verify phase.** Placement balances the measured solve time, and moves the most
  expensive feeders first, so the original workers keep many cheap feeders that must all be verified. On 32 cores the
  phase took 1.8-3.4 s after enlarging from 4, against 0.4-0.7 s after reducing. A repeat gave 1.3 s, with 401-424 feeder
  copies on each of the four original workers and 71-163 on the others. One step from 16 to 32 gave 0.8 s.
- **The iteration count depends on the warm start's history,** not on the size. Table 2 took 16 to 88 iterations in 36
  solves, with a median of 21. The audit log of the first 88-iteration solve shows a warm attempt that was abandoned at
  round 35 and then the later rungs of the ladder. The 16 consecutive results from that solve on, with 4 or 8 workers,
  have objectives bit-identical to the 16 from the second such solve on, with 128 or 256. Objectives of one table
  differ by at most 5.4e-7 over all histories.

## 1,002 node processes on 16 machines (cc6642e)

The layout of `tdopf cluster init --workers 61`: 976 workers, 16 relays and 10 other nodes on 128 cores.

| Case | Latency, s (iterations) | Per round |
|---|---|---|
| Cold, with relays, on two new clusters | 16.2 (45), 17.1 (45) | 0.12 s |
| Warm, with relays, alternating with the next row | 7.2 (21), 6.7 (22), 6.3 (15), 7.9 (26) | 0.10-0.11 s |
| Warm, flat | 8.3 (17), 8.4 (19), 8.5 (17), 10.0 (26) | 0.21-0.22 s |
| Warm, with relays, on the second cluster | 7.2 (21), 6.9 (22), 6.3 (17), 4.9 (17), 6.6 (30), 5.3 (15) | 0.09-0.10 s |

On the second cluster, one machine was cut off 1.1-1.8 s after the forecast was accepted, and until after publication.
The client used a gateway that stayed reachable. One sample each; the reference is the same warm start and table without
a fault, on the first cluster.

| Machine lost silently | Latency, s (iterations) | Reference, s | Cold feeders |
|---|---|---|---|
| 61 workers and their relay | 7.5 (19) | 8.4, flat | 0 |
| Also a storage node and an etcd member | 7.1 (15) | 6.3 | 0 |
| Also the leading coordinator and a gateway | 13.4 (26) | 7.9 | 0 |

Every solve meets the 20 s target, cold ones included. The second cluster's ten objectives, these three among them, are
bit-identical to those of the same sequence on 256 workers without faults. The verify phase is the largest: about 2.7 s
warm and 7 s cold, with 976 workers writing to three storage processes on shared cores.

## Earlier: scaling (2670c7f, flat fan-out)

Storage, etcd, coordinators and gateways have five machines of their own. One cluster was reduced with
`tdopf cluster scale`, and each size solved tables 2, 1, 2 and 3 warm: 21, 18, 24 and 78 iterations. The objectives are
bit-identical at every size, and no feeder started cold. The phases are those of the first of the four, in seconds.

| Worker cores | Machines | Latency of the four forecasts, s | Feeders | Verify | Master | The rest |
|---|---|---|---|---|---|---|
| 4 | 4 | 27.5, 25.0, 25.8, 77.3 | 22.12 | 3.93 | 0.68 | 0.77 |
| 8 | 4 | 13.6, 12.2, 15.9, 44.0 | 10.46 | 1.89 | 0.56 | 0.70 |
| 16 | 4 | 9.5, 8.9, 9.7, 27.5 | 6.84 | 1.08 | 0.68 | 0.92 |
| 32 | 4 | 6.2, 6.0, 6.5, 17.7 | 3.82 | 0.73 | 0.73 | 0.90 |
| 64 | 8 | 4.7, 4.3, 4.6, 12.9 | 2.39 | 0.70 | 0.71 | 0.87 |
| 128 | 16 | 4.3, 4.2, 4.6, 10.0 | 1.87 | 0.69 | 0.82 | 0.95 |
| 256 | 32 | 3.9, 4.1, 4.8, 10.5 | 1.41 | 0.82 | 0.74 | 0.93 |

Little is gained beyond 64 cores. The limits:

- **Serial work, 1.6 s:** the master, ingest, assembly and publication.
- **The verify phase stops at 0.7 s** from 32 cores. It includes writing all node voltages to the same three storage
  processes, which is the probable bound.
- **A round stops at about 70 ms,** where linear scaling from 4 cores would give 16 ms. It waits for the slowest worker,
  and the coordinator handles one request and one reply per worker: 0.22 s a round at 976 workers suggests 0.2 ms each,
  or 55 ms at 256. Relays were not measured at this size.

## Earlier: 1,002 node processes on 16 machines (e88d13c)

The layout of `tdopf cluster init --workers 61`: 976 workers, 16 relays and 10 other nodes on 128 cores. The two modes
alternated, two warm forecasts at a time.

| Fan-out | Latency, s (iterations) | Per round |
|---|---|---|
| Flat | 10.5 (25), 8.1 (17), 8.9 (24), 7.8 (18) | 0.21-0.23 s |
| Through each machine's relay | 8.5 (24), 6.9 (17), 7.9 (26), 5.9 (18) | 0.12-0.13 s |

Relays shorten a round by 42%, which supports using them wherever a cluster has them. The verify phase does not use
them, and takes 1.7-3.2 s either way.

With relays, one machine's packets were all dropped from about 1 s after the forecast was accepted. One sample each:

| Machine lost silently | Latency, s (iterations) | Cold feeders |
|---|---|---|
| 61 workers and their relay | 9.4 (25) | 0 |
| Also a storage node and an etcd member | 13.1 (16) | 0 |
| Also the leading coordinator | 17.1 (24) | 0 |

Every objective is within 2e-7 of that of the same table in the scaling runs. All warm solves meet the 20 s target. **Cold
solves miss it:** 20.4 s (36 iterations, flat, 2670c7f; bit-identical to 256 workers) and 27.5 s (79 iterations, relays).
Their verify phase took 7-8 s. At this size the second and third losses add about 7 s and 9 s, more than the 3 s and 8 s
targets for those faults.

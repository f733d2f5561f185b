# Scaling and fan-out on several machines

Grid: `tdopf generate --seed 702`, unseen in development: 12,000 buses, 2,400 feeders, 4.10M nodes. Command:
`python -m benchmarks.remote_job GRID_DIR --tables ...`. The machines are 8-core virtual machines (AMD EPYC) with a round
trip of at least 3 ms. Their traffic passes through a tunnel that uses their own cores, and their processors may differ
by up to a factor of two, so these figures do not compare with those of one machine. The client machine drove both
experiments at the same time.

## Scaling (2670c7f, flat fan-out)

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

## 1,002 node processes on 16 machines (e88d13c)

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

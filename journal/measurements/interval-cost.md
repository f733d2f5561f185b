# The cost of an interval outside the feeders' steps

**Problem.** A five-minute interval cost 125-143 core-seconds against a target of 80, and 1.16 s of a warm forecast lay
outside its iterations. All figures are at full scale (seed 201) on a 32-core virtual machine with a load average of
15-30 from other jobs, so CPU times are more reliable than latencies. None is an alternating comparison of three runs
unless it says so.

## Where the time went

From each process's CPU clock, with eight workers, and `py-spy` and `perf` for the parts:

| Part | Core-seconds per interval |
|---|---|
| Idle: etcd 14, coordinators 5.6, storage nodes 2.4, gateways 2 | 24.6 |
| Release on the workers, after the first change below | 5-7 |
| Copying the warm starts | 1.7 |
| During a solve: coordinator 1.9, storage nodes 1.4, etcd 0.6, gateway 0.6 | 4.5 |

The guess had been that verification was the largest part. The idle cluster is.

## Changes

| Change | Its own gain |
|---|---|
| Reuse a feeder's symbolic factorization and its compressed name pages | A third of a release by the profile; 1.7-1.9 ms per feeder remain on an otherwise idle core, and 2.7 ms on a busy machine |
| Keep freed memory (`malloc` thresholds, one arena, Arrow on `malloc`) | A parse after 4 s of sleep took 0.20-0.36 s with 9,000-18,000 page faults; now 0.12-0.14 s with 30-700, after a first of 0.23 s. The cluster's PSS stayed at 8.9 GiB |
| Huge pages for `malloc` | The workers' user time on three equal warm solves: 46.4, 53.5 and 52.1 s without; 44.6, 49.1 and 44.5 s with; 48.3, 52.1 and 48.0 s with neither change |
| Encode `ders.parquet` on a second thread | `assemble` from 0.11-0.13 s to 0.08-0.10 s |
| Events instead of polling for replication, health, new grids and new models | Idle with 32 workers from 27.3 to 23.3 core-seconds, two clusters side by side. A later sample under more load gave 28.5 |

## Tried and rejected

| Option | Outcome |
|---|---|
| gRPC to etcd (`grpclib`) instead of its JSON gateway | Per read from the leader, etcd's CPU time fell from 3.8 to 2.0 ms but the client's rose from 1.4 to 2.0 ms; the latency went from 3.1 to 2.7 ms. Not worth four dependencies |
| Start lease renewals, refreshes and watch checks at common multiples of their intervals | 27.8 against 28.5 core-seconds: noise. etcd uses 7 without any client |
| `O_DIRECT` for the node parts | 96 files of 1.8 MB took 105-157 ms against 91-99 ms buffered, for 0.05 core-seconds less. The disk is the limit |
| Upload node parts while the other feeders are released | Not built. The last worker starts its upload at 295-312 ms and the round ends at 326-340 ms, so at most 40 ms could be hidden |
| Evaluate the master's network terms during a round | Not built. They are about 4 of the master's 17 ms, and the thread would take a worker's core |

## What is left

Eight consecutive warm forecasts on 32 workers, with deferred feeder steps, took 1.9-2.8 s (median 2.1) and 26-33
core-seconds each, without a hedge.

| Phase | Seconds | Note |
|---|---|---|
| Ingest, load and route | 0.19 | The parse is 0.11 s |
| About 21 rounds | 0.9 | The slowest worker computes 1.2-1.7 times the mean. The last request arrives 5-9 ms after a round begins |
| Master | 0.40 | 17 ms an iteration, of which the factorization is about 5 and no other kernel over 2 |
| Verify | 0.35 | 0.20 s of CPU time on the mean worker, 0.25 s on the slowest |
| Assemble, store, publish and read | 0.17 | |

While a storage node scrubs, it adds about 0.015 cores. The benchmarks' stores are too small to show that.

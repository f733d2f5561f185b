# The leader's work per feeder

**Problem.** At ten times the size (24,000 feeders, a table of 14.8 million rows and 36 MB), one machine spent 2.1-2.9 s
on ingest, 0.7 s sending setups, and 1.2 s on assembly and storage ([fan-out](fan-out.md)). The plan was to move that work to
the workers. A profile showed that most of the first two need not be done at all:

- The parser gathered all three value columns for 15 million elements, although the feeders use only one.
- 135 MB of arrays, one per feeder, were encoded in the parser, decoded and copied in the leader, encoded again, and decoded
  and encoded in each relay.
- The gateway sent the table to the leader and to three storage nodes at once, so the parse began after four transfers.

## Changes

All are in 6787d6c. Times are at ten times the size, in one process on a loaded machine, before and after but not alternately.

| Change | Own gain |
|---|---|
| One packed buffer per column, which only a worker unpacks. An array is stored as runs, as 16- or 32-bit decimals, or plain, whichever decodes exactly | The parsed forecast has 45 MB instead of 135 (5.3 instead of 14.3 at full scale). Encoding and decoding it takes 14 ms instead of 270, and packing 55 ms of CPU |
| Only the columns that feeders use are gathered for them; row groups are decoded, and every pass runs, on eight threads | Parsing takes 1.9 instead of 2.6 core-seconds, and 0.53 instead of 1.48 s |
| The table is stored once it has reached the leader | Not timed alone |
| Workers reply before their node parts are stored; a second round confirms those during assembly | At full scale, `verify` is 0.09 s shorter, and `store` no longer |

A table whose values have all 17 digits and differ by element stays plain, and then has its former size.
On 1,500 random tables, 881 of them invalid, the old and the new parser gave identical conditions and messages.

`python -m benchmarks.main_job --forecasts 7` on a generated grid (seed 6114) and a 32-core virtual machine, three times
alternately. Each cell has the runs' warm medians in ms. The difference in latency is within the noise.

| Phase | 163dbf3 | 6787d6c |
|---|---|---|
| Ingest | 165, 164, 171 | 140, 138, 160 |
| `load` | 15, 14, 17 | 8, 10, 10 |
| `feeders` | 848, 1011, 1019 | 1006, 1133, 993 |
| `verify` | 432, 475, 490 | 390, 359, 380 |
| `assemble` | 70, 73, 78 | 104, 103, 96 |
| `store` | 59, 57, 61 | 69, 60, 61 |
| Publish and read | 30, 33, 30 | 37, 38, 36 |
| Latency | 2107, 2456, 2594 | 2337, 2482, 2234 |

## Rejected

| Option | Reason |
|---|---|
| Joining `ders.parquet` and reading it back on eight threads | Part of 6787d6c, and removed by d9130d8. Arrow's serial write is over half of the time: 0.20-0.32 s against 0.24-0.36 s at ten times the size, 36-48 ms against 28-43 ms at full scale, and up to 60% more CPU |
| Workers resolve the table's rows | Not built. Rows come in any order, so it needs a shuffle, and acceptance would depend on the workers. The whole parse is now under one core-second on one thread |
| Workers write their own row groups of `ders.parquet` | Not built. One per worker makes the bytes depend on placement; one per feeder slows every reader of setpoints |
| A worker makes the three copies of the coordinator's tables | Not built. It would save about 0.25 s at ten times the size (estimate), and nothing at full scale |

## On separate machines (391d02f)

Eight-core virtual machines: 4 or 32 for workers, with relays; three for etcd and storage, two for coordinators, and one for the
client and its gateway. On 32 machines, 391d02f has eight further storage groups there. It also had timers around 30 functions.
The commits differ in the solver and in storage too. One machine sent only 110-170 MB/s, where [earlier runs](fan-out.md)
stored the same files twice as fast.

`tdopf generate --seed 6113`, six clusters in turn on the same machines and tables, with the timing of `benchmarks.remote_job`.
The cold forecasts overlapped the fault described below. Seconds:

| Workers, cores | 391d02f: cold; warm | Median | 2ed56e9: cold; warm | Median |
|---|---|---|---|---|
| 32, 32 | 5.15; 1.85, 2.01, 1.66, 1.71, 1.70 (and 1.97, unpaired) | 1.71 | 5.13; 2.93, 3.34, 3.54, 3.38, 2.94 | 3.34 |
| 256, 256 | 3.15; 1.77, 1.64, 1.17, 1.33, 1.18 | 1.33 | 6.63; 2.86, 2.93, 3.22, 3.61, 3.14 | 3.14 |
| 960 (over 1,000 processes), 256 | 3.52; 1.65, 1.64, 1.27, 1.49, 1.57 | 1.57 | 9.66; 4.91, 5.00, 4.75, 5.48, 5.50 | 5.00 |

**256 cores are 1.29 times as fast as 32, or 1.51 times in the batch runs below. The target of 2 is missed.** The serial work is still
0.7-0.8 s: the master 0.26, ingest 0.18-0.24, assembly 0.07, storage 0.12, and publication 0.09-0.11. Ingest and storage are now
bound by one machine's network: four copies of 4 MB, and three of 7 MB. Ingest is longer than in 2ed56e9, which sends three copies
and then spends 0.4 s in `load`. Storage nodes that pass a blob on to each other would shorten both; that was not built.

### Ten times the size

The grid of [fan-out](fan-out.md), on 256 cores. `grid add` took 467 s. All 11 forecasts were published, **every warm one within the
target of 10 s.** The cold one took 17.2 s and 24 iterations. 2ed56e9 was not run.

| | Ten consecutive warm forecasts |
|---|---|
| Latency, s | 8.57, 7.56, 7.62, 8.13, 7.66, 7.28, 7.67, 7.11, 6.88, 7.01 |
| Iterations | 17, 20, 18, 18, 17, 17, 17, 17, 16, 17 |

Ingest takes 0.96-1.14 s instead of 2.1-2.9. In one trace, parsing took 0.43 s of that, and sending the setups 0.15 s instead of 0.7.
The master takes 1.9-2.6 s, the rounds 1.4-2.2 s and verification 0.5-0.9 s. **Assembly, 0.5-1.1 s, and storage, 0.8-1.3 s, did not improve.**

**A fault.** At first this grid never loaded. Its workers' machines had restarted together, and each leader in turn lost its
lease. In one process, moving 24,000 feeders one by one from the first 8-64 workers to 256 takes 7-16 s, and the leader does that on its event loop.
808fc3a moves a large excess at once, in 0.2 s. The figures above are from a restart with the workers first; the fix has not run on separate machines.

### Batches

`python -m benchmarks.batch GRID --studies N --tables 6 --forecasts 8 --gap 2.5`, once each.

| | 32 cores, 100 studies | 256 cores, 500 studies | Target |
|---|---|---|---|
| Time; studies per second | 76 s; 1.31 | 62 s; 8.05, which is 77% of linear | 80%: missed |
| Cores busy | 85% | 80%; about 87% without the first and last seconds | 90%: missed |
| Forecasts alone, s | 1.88, 1.69, 1.74, 1.53, 1.63, 1.64, 1.65, 1.56 | 1.22, 1.00, 0.97, 1.02, 1.21, 1.08, 1.10, 1.28 | |
| Beside a batch, s | 1.83, 1.55, 1.62, 1.55, 1.60, 1.51, 1.88, 1.63 | 2.29, 1.25, 1.59, 1.29, 1.31, 1.41, 1.73, 1.31 | |
| Change of the p50 | -2% | +21% | 15%: missed on 256 cores |

Of the added 0.23 s, 0.10 s is ingest, through the gateway that also receives the batch's tables. The rounds add 0.07 s, and the master 0.06 s.

## Review of two replaced assertions

The confirmation round shifted the simulation's random sequence, and 6787d6c replaced two assertions that lay on their limits. An independent
review found that both old ones depended on jitter, and that both replacements were weaker. Times are virtual.

| Test | The old limit | What the replacement admitted | Now |
|---|---|---|---|
| A paused worker with the only new warm starts | 1.0 s. Eight seeds take 0.974-1.002 s without the confirmation | Any number of completed rounds, of any length | Also exactly 11 rounds, with a mean below 60 ms |
| A slow machine | No primaries after two cases. Eight seeds end at a capacity of 0.250-0.278, against the threshold of 0.25 | A third case, even below the threshold | A third case only at or above it. A further delay of 45 ms must need two, as it did on 16 seeds that also delayed the confirmation |

A machine without primaries is not measured, so its capacity recovers. While it stays slow, it can therefore regain one feeder per worker after one case.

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

# The phases of a forecast outside its solve

**Problem.** Ingest, load, verification, assembly, storage and publication took 1.1 s at full scale, and no core count
shortened most of it. The aim was 0.3 s and 3 core-seconds. **It was missed: they take 0.6 s.**

## Result

`python -m benchmarks.main_job --forecasts 8` on a generated grid (seed 4211), on a quiet 32-core machine. The commits
alternated three times, and each cell has the three runs' warm medians in ms. Other changes lie between the two commits;
`route` is their gain. Both commits precede the storage nodes' segment files.

| Phase | be65a37 | 0e4ff59 | Roofline (estimate) |
|---|---|---|---|
| Ingest | 156, 141, 140 | 148, 132, 132 | 45: two transfers of 4 MB, 0.13 core-seconds on 8 threads, one commit |
| `load` | 228, 215, 201 | 13, 11, 11 | 0 |
| `route` | 16, 13, 12 | 3, 2, 2 | 0 |
| `verify` | 514, 507, 474 | 430, 344, 345 | 110: one disk syncs three copies of 56 MB (measured with `dd`) |
| `assemble` | 117, 98, 93 | 65, 54, 52 | 17: Arrow writes `ders.parquet` and reads it back |
| `store` | 86, 81, 83 | 48, 36, 36 | 14: three copies of 7 MB |
| Publish and read | 34, 33, 31 | 27, 24, 27 | 10: two syncs and two reads |
| Sum of the middle values | 1,090 | 607 | 200 |

## Changes

CPU times are from a busy machine, where equal work varied by a factor of 1.6.

| Commit | Change | Own gain |
|---|---|---|
| d159db8 | The leader validates a priority forecast for the gateway, and keeps what it parsed | One parse of 0.15-0.2 core-seconds, instead of one in the gateway and one in each coordinator |
| d159db8 | The leader derives, stores and resolves the next initial state while it is idle | Applying it takes 5 ms, against 87 ms and two transfers of 6 MB |
| f19f083 | Kernels select the limits near their bounds; node parts are filled into templates; violations are columns | Encoding and verifying a generated feeder: 1.8 to 1.0 ms |
| f19f083 | The check eliminates a mesh by minimum degree | The sparse solve of the mean as-found feeder: 0.54 to 0.14 ms. Breadth-first order took 4 million updates on the meshed feeder |
| 2c444a2 | The transmission network is priced, encoded and verified during the workers' finalization | 22 ms and 23 ms leave the critical path |
| 2c444a2 | A result refers to its stored initial state | `store` writes 7 MB instead of 13 |
| d074ff2 | Rows are selected and gathered in one parallel pass; a sum looks for NaN | Parsing the as-found forecast: 71 to 36 ms at equal CPU time; generated: 157 to 124 ms of CPU |
| d1cdf27 | DER bounds in a kernel | 55 to 10 us per feeder; equal bits on 200,000 random DERs |
| 485f68d | A new forecast time needs no search for its case; the solve overlaps the commit of its start | Eight etcd round trips fewer; not timed alone |
| 7f1ab3f | Prices with a kernel and lists | 0.1-0.4 ms per feeder; equal to 1e-9 |
| 0e4ff59 | The node footer's offsets and the splitting of names in kernels | `assemble`: 52 to 39 ms |

A feeder's whole finalization, in three alternating runs: generated 2.4, 1.9 and 2.1 ms to 1.0, 1.5 and 1.6 ms; as found
2.4, 2.9 and 2.9 ms to 1.1, 1.8 and 1.2 ms. With 385 violations per feeder it takes 3 ms, and assembly about 1 us per violation.

With 24,000 feeders on the same 12,000 buses, in one process: parsing takes 0.43-0.46 s and passing the forecast to the
coordinator 0.13-0.18 s, applying the initial state 0.02 s, and assembly 0.34 s. Preparing the state takes 0.33 s between forecasts.

## What these changes cost

- A standby no longer parses each forecast, so a new leader parses the pending one. A parser's first table takes several
  times as long, so each coordinator parses one real table per model version.
- If the leader is silent at the submission, the gateway waits about 0.35 s at full scale before it validates the table itself.
- PyArrow's reader decodes only a feeder's first node part in each process. For later parts, the check takes the values from
  the part's decompressed pages. Only three sizes per column and the offsets differ in their metadata, and a property test covers those.

## Rejected

| Option | Reason |
|---|---|
| One compiled call that returns the maxima, with the former checks behind it | Every equation would be written twice |
| Running each stage for 20 feeders before the next stage | 13-23% less CPU, from warmer instruction caches, but a worker could not interrupt or blame one feeder |
| Snappy or LZ4 for node voltages | 11 and 18 us to compress and decompress a part, against 64 us for Zstandard at level -1. Snappy is 15% larger; with LZ4, readers would need another codec |
| Rounding voltages to 36 bits of mantissa | Not built. It would save about 30% of the bytes, but currents in switches could no longer be computed from a result |
| A row group per feeder in `ders.parquet`, written by the workers | Not built. Every reader of setpoints would decode 2,400 row groups, to save about 25 ms |
| The gateway stores the parsed forecast for the leader | Not built. It is 15 MB, against the table's 4 |

## What is left

`verify` is more than half of the rest. Each storage process spends about 0.1 s receiving the node voltages and 0.1 s writing
them, and starts only when the workers have finalized a third of their feeders. Of a feeder's finalization, the kernels are
26%, and the interpreter and NumPy's overhead about half.

# Resolving a full-scale forecast

## Problem

A forecast that names every load has 1.5 million rows in any order. The gateway must refuse unknown and duplicate names
before it acknowledges, and holds no circuits. The budget is 0.25 s from bytes to overrides per feeder.

## Design

Each name is a 64-bit hash, in one open-addressing table per feeder. Classes (`load.*`), `limits` and the transmission
elements are entries of the same tables, so look-up, duplicates and precedence are each written once. The stored index
is 9 bytes per element; combining 2,400 of them takes 0.07 s, once per model version. The output is dense per feeder, so a
worker applies it without any look-up.

## Roofline

Decoding takes Arrow 25 ms (Parquet) or 50 ms (CSV) on eight threads. The later passes write about 130 MB, which is 15 ms at 10 GB/s.
Shuffled rows add about four cache misses each, which is 60 ms on one core at ten overlapped misses of 100 ns. That gives 0.04 s in
order and 0.10 s shuffled.

## Versions

1,521,420 rows; median of five, in seconds (CPU seconds). The machine was shared, and repeats of one version differed by up
to a factor of two, so only large differences mean anything.

| Version | Load average | Parquet | Parquet, shuffled | CSV | CSV, shuffled |
|---|---|---|---|---|---|
| 1. NumPy over whole columns | 13 | 0.20 (0.50) | 0.35 (0.82) | 0.53 (0.79) | 0.54 (0.94) |
| 2. The same in 65,536-row batches on eight threads | 16 | 0.35 (0.74) | 0.48 (1.15) | 0.56 (1.05) | 0.79 (1.38) |
| 3. A few long kernels; rules on one row of each kind | 32 | 0.13 (0.24) | 0.30 (0.59) | 0.26 (0.63) | 0.50 (0.90) |
| 4. Threads for the gather; 4 MB CSV blocks | 16 | 0.18 (0.29) | 0.27 (0.69) | 0.17 (0.56) | 0.25 (0.71) |

- Version 2 was a wrong guess. Small batches were meant to avoid page faults, but threads that make many short NumPy calls
  wait for the interpreter lock.
- The rules depend only on a row's kind of target and on the sign and presence of its cells. One pass finds a row of each
  combination, and the readable NumPy rules run on those: 92 ms became 10 ms. All rows are examined only to report errors.
- Arrow's pool follows `OMP_NUM_THREADS`, which solver processes set to 1. Setting it took CSV decoding from 183 to 53 ms.
- Threads took the shuffled gather from 97 to 54 ms.
- Reading `element` as a dictionary saved about 17 ms, but is slow for unique names, and choosing needs column metadata that is
  unsafe to read (see input-tables.md). Only `feeder` is a dictionary now. That, and one copy of the input, came after version 4's figures.

The result is three to four times the roofline. `python -m benchmarks.forecast_and_result GRID_DIR` repeats the measurement.

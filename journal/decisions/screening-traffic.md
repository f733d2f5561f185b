# The memory traffic and the serial parts of a screening

Times are CPU seconds on a shared AMD EPYC with AVX-512, at a load of 25 to 45, unless an idle machine is named. Repeats differ by up to 50%, so old and new ran at the same time.
The operating points are those of cold secure solves at 16:45, with 200 feeders and the seed 20001.

## The problem

On 32 idle cores, a complete screening of `case13659_pegase` took 3.9 s and 100 core-seconds, or 4 ms per outage. One process on a quiet machine takes 0.5 ms.
I had expected more steps or more reactive limits than on `case10192_epigrids`. An outage takes 3.7 steps there, 2.9 on `case19402_goc` and 3.1 on `case10192_epigrids`, so that explains little.

**The cause is the memory bandwidth.** One core reads 18-20 GB/s, and each of 32 reads 2.5 GB/s. The lanes of one worker are far larger than its share of the caches.
Counting the arrays that each kernel reads gives about 10 MB per outage, which at 2.5 GB/s is the measured time. Without that contention, a sweep takes about as long per bus at 588 buses as at 13,659.

Two further costs followed each screening: its margins, at 0.5-1.2 s each on one worker, and the exact gradients, at 0.4-1.3 s on the coordinator.

## Memory traffic

MB read per 16 checked outages of `case13659_pegase`. These are counts, not measurements.

| Part | Before | Now | Change |
|---|---|---|---|
| Substitutions and mismatches | 58 | 44 | One pass instead of three. A subtree computes its mismatches and its next forward substitution while it is cached. A sweep reads 9.6 MB instead of 16, but lanes wait, so there are 4.6 sweeps instead of 3.7 |
| Limits | 21 | 7 | Finished lanes wait until 12 have, so one pass examines them all |
| Sites and their controls | 37 | 10 | A lane has its own injections and limits only where its outage changes them |
| Release check | 25 | 10 | It reads the lanes in place, in their order of buses, instead of two transposed copies |
| Sensitivities of the ports | 8 | 6 | Non-temporal stores |
| All | 149 | 77 | |

The verifier still shares no equation with the solver. It builds its own tables for the order of buses that the states name, and refuses an order that is no permutation.

On the shared machine, which is bound by arithmetic as much as by memory, three simultaneous pairs gave these ms per checked outage:

| Network | Before | Now |
|---|---|---|
| `case13659_pegase` | 1.42-1.82 | 1.12-1.34 |
| `case19402_goc` | 1.33-1.66 | 1.16-1.41 |
| `case10192_epigrids` | 0.56-0.67 | 0.60-0.70 |

**On 32 idle cores, the gain was smaller than the counts predict.** At 33dd783e, which lacks the tolerance of 1e-3 pu and the groups below, a warm forecast of `case10192_epigrids` screened for 0.9-1.0 s and 22 core-seconds.
It had taken 1.1 s and about 23, though without a partial screening. `case13659_pegase` took 84 core-seconds per complete screening and `case19402_goc` 123, both with several partial screenings, gradients and margins; the first had taken 100.
Those runs do not separate the parts. `benchmarks.contingencies CASE --processes 32` does, and has not been run on an idle machine.

**Groups of lanes.** Up to three groups of 16 lanes visit each chunk of rows in turn, and so read its coefficients once. On the shared machine, `case19402_goc` took 0.78-1.08 ms per checked outage instead of 0.94-1.11, and 13% less at the median.
`case10192_epigrids` did not gain, and `case13659_pegase` lost about 10%. So groups share a sweep only where the factors are larger than one group's voltages.

**The findings are the same.** On every outage of seven other PGLib networks, 34,465 in all, no status and none of 53,486 listed limits changed. The largest difference was 0.023 MVA, and on the other six 2e-5.
`benchmarks.security statuses --count 1500 --seed 20011` finds no missed and no false solution in 18,453 outages. One of them changed to `not_converged`; its earlier state had a bus at 1.45 pu.

## Coarse screenings

A screening that cannot be final only finds pairs. Its outages without a watched pair stop at 0.001 pu, which is also the tolerance of a reactive limit. One that needs over four steps may be near a collapse, and is solved exactly.
So are all outages of a network of up to 500 buses, and those of a published result.

| Tolerance, pu | Steps per outage: `pegase`; `goc` | Largest error of an excess |
|---|---|---|
| 1e-6 | 3.84; 2.88 | |
| 1e-4 | 2.60; 1.89 | 6e-5 |
| **1e-3** | 2.02; 1.37 | 5e-4 |
| 1e-2 | 1.47; 1.08 | 7e-3 |

The passes tolerate 5e-3. The first step now also corrects the operating point's own mismatches. At a running iterate of `case10192_epigrids`, no outage had taken fewer than four steps.

## Margins, fallbacks and gradients

| Change | Before | Now |
|---|---|---|
| Newton's method uses the island's 2x2 LU with the slack as an unknown, and no longer the master's symmetric 4x4 solver. A block and its mirror image share one SIMD vector | 12 margins: 7.5 s | 4.6 s, with the same values to eight digits |
| A kernel selects each gradient's terms, instead of dense arrays over all pairs and terminals | 12 gradients on `goc`: 0.36 s | 0.25 s |
| The workers compute the gradients | Serial, 0.4-1.3 s per pass | One shard per worker. Not timed on a cluster |
| The margins of binding outages are the first shards of the screening | They followed it | They run beside it |
| The dQ/dV of 4,092 sites is solved in blocks of rows, and a row is scanned at its first use | Preparing a `pegase` point: 0.13-0.15 s | 0.08-0.10 s |

A margin took up to 19 power flows and 137 factorizations. A fallback takes 0.02-0.2 s, and a complete screening has 4-15, so they are no longer its tail.
A shard of the 257-413 outages with a row takes 0.04-0.15 s after the preparation. A small query has one shard per worker, since a shard lasts as long as its slowest lane.

## What failed, and what is left

- **Lanes that all finish together** need, by a simulation from the recorded steps, 5.3-7.0 sweeps per 16 outages, against 4.6 with a threshold of 12. Thresholds of 10 to 14 are within 3% of each other.
- **Sorting by difficulty** gains 5-9% of the sweeps there. The size of the first step predicts as well as a regression on six features. Knowing each outage's steps would gain a further 17%.
- **Mispredicted branches** were my first guess for the 100 cycles per bus. A network of 588 buses, whose branches a core can learn, is hardly faster per bus, so ordering rows by their length was not built.
- **Computing dQ/dV only for the sites that reach a limit** would need 500 of 4,092 rows per shard, but they arrive one or two at a time, and each solve reads all factors. Not built.
- **Equivalent outages** are 13-14% on `goc` and `epigrids` (identical circuits), and up to 17% on `pegase` (a generator and its transformer). Solving them once needs them in one shard, and the verifier must still check both. Not built.
- **Starting from an earlier screening's states** would need 5 GB, and would make a finding depend on its worker.

What stands in the way is the state itself: 24 bytes per bus and outage in every sweep, because an admittance of 1e4 pu needs float64 voltages for a mismatch of 1e-6 pu.
Keeping only the accumulated right-hand side in float32, and recomputing the voltages in each sweep, would read an estimated 40% less, but could not reach the tests' 1e-9 pu.

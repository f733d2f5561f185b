# Network reduction and limit screening

## Problem

Feeder linearizations were the largest part of the main job's CPU time. Buses without a load or a DER, in dead ends and in
series, were an estimated 45-54% of the elimination's cost on all three workloads. Each of a feeder's 2,600-3,700 voltage limits was
also an inequality, although a few hundred at most are near their bounds.

## Options

| Option | Result |
|---|---|
| Merge lines of proportional impedance, and omit the limits between them (a prototype) | 1.27 times faster, but approximate: it failed the release check at 2,400 feeders, and had no prices or per-node limits there |
| Merge into a pi section | Not exact. With charging, `Ze Y Zc` is not symmetric, which leaves a relative current error of about `Z Y` |
| A dense transfer matrix per merged branch | Exact, but an estimated six more matrix products per cluster. Not built |
| **A current gain `K` in the balance** | Exact. The recursion changes only in `F = (K + A Z)⁻¹` |
| Keep each eliminated limit as an inequality | Slower than no reduction: 710 against 594 us per factorization as found, on a loaded machine |
| **Screen every limit** | 80-550 inequalities remain per feeder, and the objectives of eight generated forecasts agree to 2e-8 |

## Decision

`model/reduction.py` eliminates on the tree of clusters, in Numba, in about 1 ms of a feeder's 20 ms compilation. A transformer
merges with the line after it. Eliminated voltages and all currents are rows in the voltages and currents of one retained cluster, so
ratings, per-node limits, prices and excesses need no special case. Mean clusters of one, two and three conductors:

| | Before | After |
|---|---|---|
| Generated | 588, 159, 262 | 280, 82, 161 |
| Real day | 383, 172, 190 | 294, 119, 65 |
| As found, radial feeders | 813, 135, 228 | 654, 96, 107 |

Every linearization checks each limit or a bound on it, so a limit that is no inequality holds. Each chunk also keeps its
nearest lower and upper voltage limit, so that the window and the step length see every regulated zone.

## Each change's own gain

Median CPU time of one linearization and step, cycling over 100-200 feeders. The versions shared one core of a loaded machine.

| Change, relative to the row above | Generated | Real day | As found |
|---|---:|---:|---:|
| Reduction and screening (ddc99e8) | -30% | -35% | -29% |
| One screening pass with bounds; transfers by whole rows (21652b2) | 0% | -2% | +1% |
| That pass prefetches parents, transfers and multipliers (21652b2) | -9% | -9% | -10% |
| Plain current rows in single precision; more prefetching (275a124) | -6% | not measured | not measured |
| Limit rows as updates of rank two (12bc0ef), from a profile of whole commands | not measured | not measured | -1% |
| `K` stored only where it is not the identity (a425562) | 0% | 0% | +1% |

The second row only moved cache misses from screening into the sweep: 42% of the single-conductor elimination was then four loads.

| Peak memory of `benchmarks.main_job`, one run each; other changes landed in between | GiB |
|---|---:|
| 2ed56e9 | 10.6 |
| ddc99e8 | 9.36 |
| Single-precision rows; warm starts omit the loads far from an edge, 97 to 54 kB (32a254f) | 8.76 |
| A cold start screens too (c6bba27, reverted) | 7.98; 8.21 after the compiled control loop |
| Instead, a warm start omits the distant limits (9fdfbb5). **The target of 8 is missed** | 8.38 |

Single precision changes a loading by at most 3e-7, a thirtieth of the release tolerance. Rows with cancellation, and all voltages, stay in double precision.

Together, at 2,400 feeders on unseen seeds, with 32 processes on a quiet machine and three alternating runs. The candidate is 7feae8e
with only these changes. Each run has two warm forecasts, or one as found.

| CPU time of one feeder's commands per warm forecast, ms: median and range | 7feae8e | After | Iterations |
|---|---|---|---|
| Generated | 15.9 (14.6-16.1) | 10.4 (10.0-10.6) | 16.5 to 17.5 |
| Real day | 17.3 (15.4-17.5) | 11.5 (11.5-11.6) | 13.5 to 14.5 |
| As found | 76.4 (66.3-76.5) | 54.8 (54.0-55.3) | 28 to 28 |

## What failed

- **Screening a cold start** (c6bba27, reverted). With 200 feeders the median of 24 cold solves only rose from 25.5 to 26.5 iterations. At 2,400, five
  of six took longer: 16 to 16, 18 to 22, 27 to 33, 29 to 68, 36 to 44 and 39 to 42. A cold start again monitors every retained voltage,
  and the warm start that it leaves drops the distant limits instead.
- **Whole-vector stores of a limit's five columns.** Once limits were recovered out of order, a store overwrote the substation's upper limit. Every
  test and two full-scale grids passed, but as-found iterations rose from 17 to 71. A test now compares every limit's predicted change with a short step.
- **Sorting eliminated voltages by slot.** A dead end with more conductors than its host, such as an unloaded centre-tapped transformer, then sorted
  among the next cluster's rows, where screening could miss it. They are sorted by cluster since d27bb4b.
- **A binomial series for exponential loads** was no faster than `exp` and `log`.

## Remaining options

The profile is flat: the three-conductor elimination takes 11-17% of a command, and no other kernel over 8%.

1. Eight single-conductor clusters per vector: an estimated 3-9%.
2. A bus before a transformer or a change of phases is retained: an estimated 4%.
3. Compilation is still mostly SciPy's overhead in `build_branch_form`.

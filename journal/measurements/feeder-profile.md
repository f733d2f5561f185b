# Where a feeder's interval goes

## Problem

The as-found day needs a p50 of 2 s on 32 cores, and the feeders' rounds take about 3 s of its 4 s. The guess was that
the Newton step's distance from its roofline is the gap to close. The profile shows no such single gap.

## Profile

`benchmarks.feeder_profile` on 120 as-found feeders (seed 4421), two warm intervals per row, in one process of a loaded
Zen 5 machine, at 123c0fe6. Equal work varied by about 20% between runs.

| CPU ms per feeder and interval | `begin_case` | START | Steps | Rounding | Prices and check | Total |
|---|---:|---:|---:|---:|---:|---:|
| 13:05 | 0.25 | 5.0 | 8.9 | 6.7 | 3.3 | 24.7 |
| 18:35 | 0.23 | 8.8 | 10.2 | 5.8 | 4.4 | 29.4 |

- Three models that exceed emergency limits by themselves (EPRI Ckt7 and Ckt24, IEEE 342) were 6% of the feeders and 35-43% of the time.
- Half of the 53 factorizations per feeder are trials of device positions, mostly on small feeders.
- In a sampling profile, compiled kernels take 59%, and Python, NumPy and the C library 37%. The largest kernel takes 6.7%, all
  eliminations 20%, all substitutions 6%, and `memmove` 4%.

So an elimination and substitution of no cost at all would save a quarter. Mixed precision, or one cluster per SIMD lane,
could gain only part of that, and neither was built. The [step's roofline](../decisions/feeder-kernel.md#roofline) was not computed again.

## Changes

The standalone solves and bounds of 120 feeders at six times of day, in single runs on a loaded machine. Each row adds to the one above.

| Mean CPU ms | All | IEEE 123 | EPRI J1 | IEEE 8500 | Ckt24 | IEEE 342 |
|---|---:|---:|---:|---:|---:|---:|
| Before | 7.7 | 6.2 | 18.3 | 30.8 | 90 | 70 |
| Power flows monitor no limit and start from known currents; limited voltages come from one kernel | 5.5 | 5.4 | 15.3 | 19.0 | 62 | 44 |
| The solve ends at the first power flow with whole positions that meets the emergency limits, and starts from the idle currents | 3.2 | 0.9 | 4.9 | 5.4 | 51 | 31 |

A run of the last row during heavier load gave 5.5 ms, so only the gains of the first three models exceed the noise. All 720 cases have the same
exceeded kinds, and their current bounds agree to 2e-7. Four smaller changes (d7cdb049) each address about 1% of the profile or less, and were not timed alone.

All together: `real_day --as-found --feeders 2400 --seed 91417 --hours 16.5-17.25` on 32 otherwise idle cores, in three alternating runs.

| | 2918b076 | 2ae621ab |
|---|---|---|
| Core-seconds per warm interval, p50 | 130, 125, 123 | 122, 117, 118 |
| Warm latency, p50, s | 4.48, 4.25, 4.01 | 4.33, 3.91, 4.13 |
| Warm latency, maximum, s | 8.41, 8.46, 7.62 | 8.60, 8.19, 8.29 |
| The feeders' rounds, p50, s | 3.26, 3.05, 2.93 | 3.07, 2.73, 2.93 |

**CPU time fell by 5%, the latency's change is within the noise, and the targets are missed.** The two versions reach different local optima from
the cold start on: their objectives, without penalties, differ by up to 3e-4 in both directions. Total costs were not compared at this size.

## What failed

| Attempt | Result |
|---|---|
| Screening the standalone solve's limits | No gain, and one bound changed by 14% |
| A standalone barrier of 0.01 or 0.003, instead of 0.1 | 4.3 and 5.9 ms instead of 3.2 |
| Standalone bands from the first excess; less damping; a looser test of the slacks | No gain. Bounds changed by up to 20%, and the last changed an exceeded kind |
| `largest_decrease` 20; `priced_step_factor` 1 | One chain of 11 intervals each: 23.5 and 16.3 rounds against 19.8, with costs 7e-4 lower and higher. Too few to decide |
| Formatting the names of exceeded limits, 3.5% of a profile | A wrong guess: probably one full garbage collection that was charged to it |

A warm start of the standalone solve was not built: the feeder's constraints would depend on earlier cases.

## Remaining options

1. **The slowest worker.** Placement already uses measured CPU time. Simulated from factorization counts, the slowest of 32 workers takes 1.3 times the mean,
   because one Ckt24 can take 20-60 steps in a round at the peak.
2. **A cycle of bands** causes many of those steps. A transient price raises a band of 1e-4 to 0.25, and three revisions then lower it again.
   `_choose_band` scales the first excess by the limits' weight only if the band is 0. Scaling it in every band, over 84 paired intervals, lowered the simulated
   slowest worker's time by 4% (7% in the median), at equal rounds and a mean cost change of -5e-7 (standard error 2e-5). It is not adopted, since the recovery tests have not run with it.
3. **The rounds are slower in the cluster.** One process needs about 20 ms per feeder, or 1.5 s for a worker's 75, against 2.9 s measured with another seed.
   Imbalance explains 1.3 of that factor. Shared cores and memory bandwidth are the unmeasured suspects for the rest.

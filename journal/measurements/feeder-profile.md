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

## A second pass

The workers' 71 core-seconds bound the as-found day. At 791859b1, replayed commands of 150 as-found feeders (seed 5311, four warm forecasts) divide like this:
steps 40%, rounding 24%, prices and the release check 19%, START 15%. Compiled kernels take 59%, and the largest 8.5%. IEEE 342 is 2% of the feeders and 15% of the time, at 4 ms per factorization.
On the generated grid, prices and the release check take as long as all steps. No line of them has more than 9%.

| Change | Its own gain |
|---|---|
| [Rounding's relaxed plane and its cutoff](../decisions/rounding.md#one-barrier-for-the-relaxed-plane-315aff90), 315aff90 | A third of rounding's time as found, and a quarter with N-1 rows |
| START does not linearize a warm start whose emergency limits will make it start again, 315aff90 | 1.4% of the profile. Replies are bit-identical |
| No idle power flow where the continued standalone solve exceeds a limit by 0.01, 315aff90 | At most 2.3% of the profile |
| The price probe shifts bounds in place; device values are cached; fewer NumPy calls in steps and the release check, d950acb2 | 6% on the generated grid, which the others do not affect. Replies and prices are bit-identical |

Old and new ran at the same time on one core of a loaded machine, so that both had the same interference.

| CPU ms per feeder and warm forecast, old → new | START | Steps | Rounding | Prices and check | Total |
|---|---|---|---|---|---|
| As found, run 1 | 3.6 → 2.5 | 8.8 → 8.9 | 5.3 → 3.4 | 4.5 → 4.0 | 22.5 → 19.0 |
| As found, run 2 | 3.5 → 2.6 | 9.1 → 8.5 | 5.3 → 3.5 | 4.3 → 4.3 | 22.6 → 19.2 |
| Generated, 100 feeders, run 1 | 0.7 → 0.7 | 3.6 → 3.5 | | 3.7 → 3.3 | 8.3 → 7.7 |
| Run 2 | 0.9 → 0.8 | 4.4 → 4.3 | | 4.2 → 3.9 | 9.9 → 9.3 |
| Run 3 | 0.8 → 0.8 | 4.1 → 4.0 | | 4.1 → 3.6 | 9.3 → 8.7 |

**That is 15% as found and 6% on the generated grid, which is less than the latency targets need.** On the unseen as-found seed 94411, the rounding change and the idle power flow together saved 4% in 40 pairs, and 12% in 18 others.

| Tried or examined | Result |
|---|---|
| Further Newton steps within a round | They are 30-37% of the steps' time. Two thirds are at barriers of 1e-4 and above, where no residual demands them, but `largest_decrease` or a factorization that is not convex |
| `feeder_primal_tolerance` 30 instead of 3; 33 real and 22 as-found pairs | Weighted factorizations fell by 1% and 5%, at equal iterations. Too little to change every run's path |
| `largest_decrease` 6 instead of 2; the same pairs | Iterations rose from 16.5 to 18.0 and from 14.9 to 16.5 |
| One step fewer in the power flows at the ordinary voltages | Loadings would be wrong by up to 40%. Not built |
| Feeders in the order of their models, for a warmer cache | 20.4 against 21.4 ms in one run, which is within the noise. A feeder of 41 nodes needs 2.1 ms for its check in either order |

**The Newton step is 4.0 to 4.5 times its roofline; the target is 3.** `benchmarks.feeder_kernel --process-count 1`, on 100 generated feeders of 1,650 nodes on average, at d950acb2 on a loaded machine.
The bound is the 2.66 Mflop of [the estimate](time-breakdown.md#the-limit) at the rate of a matrix product on the same cores, which exceeds the memory time.

| Run | Gflop/s | Bound, µs | ADVANCE per factorization, µs | Ratio | `follow_master` alone |
|---|---|---|---|---|---|
| 1 | 35 | 75 | 308 | 4.1 | 3.1 |
| 2 | 30 | 88 | 396 | 4.5 | 3.0 |
| 3 | 35 | 75 | 303 | 4.0 | 3.1 |

No kernel of the step changed, and the earlier ratio of 7 is of another machine and other feeders. The routes left are the cycle of bands above, which still gives an EPRI J1 up to 40 factorizations in a round,
a state that stays in place instead of being copied (a tenth of a step), and a cache of the release check's line admittances (3% of the check).

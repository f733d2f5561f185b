# The master's time per iteration

## Problem

The master is serial work between rounds: 35-45 ms per iteration at 12,000 buses, and 0.3 s at 78,484. It had no single hot spot. Of 45 ms on
a loaded machine, two factorizations took 10, four solves 5, passes over the 100,000 inequalities 9, four evaluations of the
equations 3.5, assembly 3 and the feeders' models 3.5.

## First series: less work

| Change | Own effect, from profiles of three warm generated forecasts |
|---|---|
| A warm run omits branch limits below 60%, and adds them when one passes 80% | The passes over inequalities take about a third of their time |
| The constraints' curvature comes from one pass, instead of two full evaluations | 3.4 to about 1 ms |
| A step that factors again reuses its assembly | 103 to 80 assemblies |
| The feeders' right-hand sides are kept per barrier, and the replies are stored by column | 2.2 ms to under 1 |
| Eight partitions instead of four; threads in the solves from 18,000 buses, and in evaluation and assembly from 24,000 branches | At 78,484 buses a solve takes 9-11 ms instead of 14-16. Within the noise at 10,192 |

Screening needs no rule for outages. The flow of a branch that has opened appears as an imbalance at the warm start, and every limit
with less headroom than the largest imbalance is kept.

Together (`benchmarks.master_iteration`, three alternating runs on 32 otherwise idle virtual cores, the set-up and the prices of each solve included):

| Network | Before: ms per iteration; iterations | After |
|---|---|---|
| `case10192_epigrids`, six forecasts | 22.0, 23.5, 33.8; 47 | 17.2, 26.8, 19.1; 44 |
| `case78484_epigrids`, two forecasts | 221, 248, 286; 32 | 175, 311, 207; 27 |

The host withheld 7 s of CPU during the second run of the new version. The factorization was then about 45% of the time, and gained
only a factor of 1.2 (10,192 buses) to 2 (78,484) from its threads: the dense top of the elimination tree was serial, and waking a thread took about as long as its task.

### What failed

Factorization times of `case78484_epigrids`, in ms.

| Attempt | Result |
|---|---|
| The separator's rows as a pipeline, with threads that claim tasks atomically and spin on each other's rows | 42 on one thread, and at best 15 on four against 21 before. But at a load average of 40-50 on 32 cores, eight threads took 56-270 and sixteen 230-770, because a preempted thread holds up all the others. Concurrent studies create exactly that load |
| Nested dissection (METIS) instead of minimum degree | 13-15% more block updates; 43-47 against 39-47 |
| Sixteen partitions | 46-52 against 39-47 |
| Each thread pinned to a core | 30-35 against 39-47 on an idle machine. Not kept: the masters of concurrent studies would need an allocation of cores, and a pinned thread cannot leave a busy core |

## Second series: polling threads

A replay of a generated forecast's replies (12,000 buses, 13 iterations) has 26 factorizations, 57 solves, 21 assemblies and 27
evaluations. Factorizations took 29% of the time and solves 20%. No other kernel took 1 ms per call, too little to wake a thread for.

Every large kernel now runs as eight fixed tasks (`linalg/tasks.py`, e49fa79). Up to seven further threads poll for them without the GIL
during a step, and the caller runs whatever they have not claimed. Unlike in the failed pipeline, no task waits for another. Branch
kernels write per terminal and a second kernel sums by bus, so results are bitwise independent of the thread count.
Numba's own threading layers were not tried: GNU OpenMP is not safe across a fork, `workqueue` refuses concurrent callers, and TBB would be a new dependency.

Least of 25 calls in ms, at a load average of 20-24:

| Change, cumulative | Factor, 12,000 | Solve | Factor, 78,484 | Solve |
|---|---:|---:|---:|---:|
| Before, one thread | 4.96 | 0.79 | 38.5 | 7.7 |
| A block in two 512-bit registers; pivot selection by one vector maximum; prefetching in the solves | 2.27 | 0.39 | 29.2 | 4.8 |
| Eight polling threads (the earlier threads: 2.04, 0.62, 15.9, 3.4) | 0.96 | 0.11 | 9.6-10.6 | 1.2-2.2 |
| The separator in panels of 16 rows, whose updates from earlier rows are parallel | 0.90-1.12 | | 6.4-8.2 | |

The 6.2 million block updates at 78,484 buses need 49 million vector multiply-adds: 9.5 ms on one core at 2.6 GHz. On one thread,
that inner loop takes 36% of the factorization, the pivots 27%, loading the rows 15% and the multipliers 14%.

A step that only raises duals now reuses its function values (27 to 19 evaluations), and the feeders' terms stay in column order (f013eb3).
Neither was timed by itself. Together (`benchmarks.master_iteration`, 9294ff6 with and without these changes, three alternating runs on
32 otherwise idle virtual cores, with the same iteration counts):

| ms per iteration | Before | After | CPU time, medians |
|---|---|---|---|
| `case10192_epigrids` | 26.4, 20.2, 21.1 | 13.9, 13.1, 12.7 | 29 to 95 |
| The same on eight cores | 27.2, 21.6, 21.2 | 14.2, 13.5, 13.5 | 29 to 97 |
| The same on one core | 28.2, 23.6, 24.1 | 21.9, 21.1, 22.4 | 24 to 22 |
| `case78484_epigrids` | 156, 165, 142 | 74, 77, 85 | 280 to 580 |

**Polling costs about one core-second per full-scale forecast, and saves about 0.1 s.** A study's master therefore has one thread. The replay's
medians were 312 ms on one thread, 215 on four and 176 on eight; with four that poll for 0.6 ms instead of 3, it took 244. On four cores
shared with six busy loops, it took 1.45 times as long as before this series. With threads that back off for 20 ms once they have been preempted, it takes 1.2 times as long.

All 198 PGLib cases still match. Rounding changes the iteration counts of 12, most in `case30000_goc` (122 to 198) and its `sad` variant (186 to 105).

What remains is flat. In the replay on eight threads, 103 of 176 ms were serial before f013eb3, in about a hundred NumPy expressions and small kernels. Not built:
evaluating and assembling during the feeders' round (an estimated 12%), and a sparse solve for the trust region's trial forces (5%).

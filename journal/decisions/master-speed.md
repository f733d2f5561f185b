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

## Third series: the plan's iteration

A plan took 9-11 s of the secure day's 22. It already used the eight threads. The input here is the warm plan of 16:35 on the secure day of seed 5311, with 2,400
feeders: five islands, 18 iterations. On a similar horizon, the factor had 357,000 blocks and 60 MB. A triangular solve reads it twice, which took 10 ms on one core, against
2 ms for five islands in the cache. So solves are limited by memory, and they were half of the time. The remedy was to need fewer.

Each row has the earlier ones, and none of the other changes of that day. The times are CPU seconds of the run and its set-up, on one thread, in three alternating runs.
The host withheld 30-50% of the cores' time, so they are well above those of an idle machine, and **the gain on eight threads was not measured.**

| Change | Triangular solves | CPU seconds |
|---|---|---|
| 791859b1 | 816 | 18.6, 15.9, 17.9 |
| Only the last of a problem's up to four borders is analyzed. The analysis has counting sorts and an incomplete factorization for its ordering, with the same pattern (dfc91352) | 816 | 18.6, 17.7, 16.7 |
| The Krylov method starts from a guess of the prices, and needs no final solve. The islands' separators are tasks (8e1d702f) | 248 | 11.2, 9.7, 10.8 |
| Task loops without gathers; kernels for the border, the Hessian's diagonal and the step (b92fb43e) | 248 | 9.3, 9.2, 9.3 |

The first change is within the noise of the total. It shortens the serial set-up from 2.4-2.7 s to 0.2-0.3, and moves one analysis of about 0.15 s into the first iteration.

**The Krylov method's first residual was 1e5 to 1e6 tolerances.** An active ramp or energy row gives the gradient large terms of opposite signs in consecutive intervals.
The chain cancels them, but the preconditioner, which treats each interval alone, turned them into injections of thousands of pu. Applying the chains to the gradient first costs no solve.

| Variant, one run each | Solves |
|---|---|
| The solution is a combination of the earlier solves, and a step's later directions start from the last one's injections | 527 |
| That, and the first direction starts from the chains' response to the gradient | 396 |
| **Every direction starts from the chains' response to the gradient and to the last direction's prices** | 248 |
| The first variant, preconditioned by the last two systems' directions | 495 |
| The first variant, with each direction split into one per interval, which the same solve serves; with the recycled directions too | 554; 452 |

On the next forecast, with one factorization per iteration, two more variants stayed within the scatter of 165-268 solves: a guess from the last iteration's prices, and lower local
compliances for ramp-limited generators. Late iterations there stagnate for up to 17 directions, and the second variant shows that the ramps are probably not the cause.

**Every task loop used gathers.** `select_range` returned its range from a function that only LLVM inlined, and by then the index had lost its sign. Inlined by Numba, the barrier's
weights of 250,000 rows take 0.10 ms instead of 1.6, and two other passes 0.16 and 0.13 instead of 1.2 and 0.6. The wrong guess had been that those passes were limited by memory.

**The binding case gained little.** Replays of its replies took 0.95, 1.09 and 1.10 CPU seconds against 1.04, 1.22 and 1.07 with N-1 rows, and 1.22, 1.38 and 1.59 against 1.44, 1.53 and 1.67
without them, on 24 feeders. Each is the sum of every iteration's least time in nine runs, with cached analyses. A case with new N-1 rows also saves about 0.15 s of analyses.
Afterwards, the separator's selected inverse got parallel panels: 1.0-1.1 ms of serial work per iteration instead of 2.2-2.4, for 0.3-0.9 ms more in all.

At b92fb43e, all 111 PGLib cases up to 3,000 buses match, with the same percentiles of iterations. `shortages --seed 94102 --max-buses 600` has the same outcomes, and the regret of seed 94101
at 05:30 is 4.5e-9 against 4.4e-9. Ipopt found no reference at 18:00.
On 21 look-ahead forecasts of seed 94103 with 24 feeders, as found and without N-1, both versions publish all with their plans, at the same cost to four digits. The plans take 228 iterations against 237, without their searches.

| Route left | Estimate |
|---|---|
| A single-precision copy of the factor's rows that the Krylov method needs, which are 61% of the blocks with 200 feeders | A third of the plan's solve time. It needs the final solve again |
| The scarcity prices of `short_buses.py` from the block factorization instead of SuperLU | An eighth of a congested binding case's serial time |
| Evaluating and assembling during the feeders' round | A tenth of that time, if a core is free |
| The rest is flat: no other line has 3% of the serial time, except for the ordering | |

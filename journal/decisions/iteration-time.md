# The time of one iteration on hard networks

**Problem.** With 2,400 feeders on 32 cores, an iteration of `case13659_pegase` took 0.15 s in the workers and then 0.07 s in the master. One solve of `case19402_goc` also had 2.4 s of
serial work outside its iterations.

Unless stated, the figures are CPU times of warm forecasts of the secure day with 200 feeders, seed 20001, in one process and on one thread. Both versions ran at the same time on one core of a
loaded machine, on which equal work varied by a third between runs.

## Emergency limits that never left the problem

A histogram of the inequalities' values showed that most of them were far from binding. On `case19402_goc`, an EPRI Ckt24 had 11,167 monitored limits and 11,011 emergency limits, of which 229 were within 0.008 pu.
A cold start monitors every retained voltage, and its large barrier adds the emergency limit of almost each one. An emergency limit was never dropped, and it kept its normal limit monitored, through every restart and warm start of the day.
Each such feeder also repeated its standalone solves in every START.

In 96d9c07a, an emergency limit left with its normal limit, at a START, a RESTART and in a warm start. On `case13659_pegase`, 50 rounds of steps took 4.6 s instead of 5.7, and the rounding 0.47 s instead of 0.70.
On the as-found day of `case10192_epigrids`, Ckt24 had 604 monitored limits instead of 4,020, and seven warm forecasts from 12:35 took 127 iterations against 128, at costs within 3 $/h.

In 17bf60de it also left if its normal limit was monitored only as its chunk's nearest, since one such limit repeats the standalone solves. That rule's own gain was not measured.

**Both are reverted,** because they [lost an interval](../bugs/returning-load-on-lower-branch.md). They could return once a warm solution that fails the release check is solved again from a cold start.

**Rejected: dropping distant limits within a run,** whenever a barrier of at most 3e-4 falls. A cold run at 12:30 then took 48 iterations instead of 23, and four forecasts of `case19402_goc` without N-1 took 66 instead of 59.
The likely cause is that thousands of distant limits outweigh the barrier terms of a free Q, so that dropping them moves the central path.

## The master's serial work

One iteration of `case13659_pegase` had 64 ms of task kernels, which eight threads share, and 29 ms of serial work. It had 6.2 factorizations for 2.8 systems, because half of those had the wrong inertia.

| Change | Serial ms per iteration that it addresses, from a profile |
|---|---|
| The border's blocks are filled by tasks, from entries that all regularizations of a system share | 3.9 |
| A factorization, a solve and the selected inversion are one compiled call each, instead of 22, 3 and 25 | 1.5 |
| Load shedding and priced variables have kernels | 3.5 |
| Larger duals reuse the rows' regularization and the gradient without the rows; a convexified system reuses its assembly | 3.5 |

Together, in 50 iterations, the serial time per factorization fell from 6.6 ms to 4.3. The changes were not timed separately.

That figure includes kernels for the terminals of bordered rows, worth 1 ms, which were dropped so that a solve without shed load keeps its bits. With their rounding, `test_secured_prices.py` failed on
`draw_network(50, 7)`. Its differences of the cost are noise in either version: scaling the loads by 1 + 2e-14 changes them from 10,881 and -5,698 $/MWh to 154 and -24,371, at a price of 40.

## SuperLU outside the iterations

On `case19402_goc`, 1.35 s of one solve were SuperLU, for the causes of shed load, the scarcity prices and the voltage shifts.

| Matrix | SciPy's defaults, ms | A symmetric ordering without supernodes | Factorizations per solve |
|---|---|---|---|
| The power flow's Jacobian | 170 | 91 | 2, now 1 |
| The admittance Laplacian | 59 | 33 | 4, now one for each topology |
| The susceptances of the buses without a regulator | 27, with that ordering | 23 | 7 |

An ordering computed once would save another 10-25 ms each, and was not built.

## Rejected: fewer Newton steps within a round

A feeder's further steps add 35-100% to its factorizations. A primal residual above `feeder_primal_tolerance` times the barrier, or `largest_decrease`, demands most of them.
The work below is the steps' factorizations, weighted by each feeder's cost, in 15 paired warm forecasts of the as-found day.

| Options | Work | Iterations |
|---|---|---|
| The defaults | 32.6 | 476 |
| `feeder_primal_tolerance` 30 instead of 3 | 30.5 | 487 |
| `feeder_primal_tolerance` 200 | 28.7 | 471 |
| `largest_decrease` 5 instead of 2 | 31.3 | 499 |
| `largest_decrease` 20 | 33.4 | 603 |
| `priced_step_factor` 1 instead of 3 | 34.3 | 526 |

The best of them, a tolerance of 200, then ran in consecutive forecasts without N-1.

| Grid | Forecasts | Work, at 3 and at 200 | Iterations, at 3 and at 200 |
|---|---|---|---|
| As-found `case10192_epigrids`, 2,400 feeders, the first forecast cold | 5 | 168, 135 | 171, 190 |
| `case10192_epigrids` | 6 | 5.3, 4.9 | 87, 88 |
| `case19402_goc` | 4 | 2.9, 2.7 | 53, 51 |
| `case13659_pegase` | 4 | 16.6, 10.7 | 301, 186 |

With 2,400 feeders, the slowest feeder's work did not fall, and one forecast took 65 iterations instead of 42. The estimated gain in latency is at most 5%, so the default stays.
The counts on `case13659_pegase` vary threefold between forecasts, and four pairs prove nothing. A tolerance of 200 is worth a whole day's comparison there.

## Rejected: a faster reduction for the plan

The reduction takes 9 ms per feeder of the as-found grid. The duties' solves are 45% of that, their screening power flows 20% and the overrides 13%. Caching that keeps every bit would save an estimated 10%, and was not built.
A warm barrier of 1e-3 or 3e-4 for the duties saves 3-6%, but changes 9 or 14 of 5,000 bounds by over 10%.

## What stands in the way

**The aim was half of an iteration's time, and it was missed.** The feeders' steps gained a fifth on `case13659_pegase`, and the master's serial work about a third per factorization. These figures are not from 32 cores.

| Part | Obstacle |
|---|---|
| A round of steps | `follow_master` is 79% of it, and its profile is flat: the largest kernel has 9% |
| The last worker's delay, with 2,400 feeders | Per round, 10 ms are general work, 16 ms one feeder and 13 ms waiting for a core. Moving a feeder's state of 250 kB to another worker costs as much as its step |
| The master | On `case13659_pegase`, the search for the right inertia needs 6-8 factorizations per iteration. Evaluating during the feeders' round would save an estimated 3-5%, and a partial refactorization under 1 ms |
| Serial work after a solve | On `case19402_goc`, the voltage shifts still take 0.5 s, and the causes of shed load 0.19 s |
| A forecast's fixed cost | As found, with 2,400 feeders on 4 workers: ingest, loading, assembly, storage and publication take 0.31 s together. The start takes 3.8 core-seconds, the rounding 3.9 and the verification 5.6, whose profile is flat Python. The steps take 19.3 |

No change was made to the assignment of feeders to workers, or to ingest, storage and publication.

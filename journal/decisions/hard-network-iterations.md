# Iterations on networks that the solver was not tuned on

## Problem

On `case13659_pegase` with 200 feeders (seed 20001, as found, reserves and interfaces, no N-1 rows), the cold run of 16:45 took 397 iterations,
against 24 on `case10192_epigrids` and `case19402_goc`. Warm runs took about 60 against 13-19. A trace of each step's blocking row, largest residuals and inertia showed five causes.

| Cause | Evidence | Change |
|---|---|---|
| Steps were rejected for their own overshoot | In a third of the iterations, the slack of a generator's bound or of a reserve row had a residual of 0.1-6 pu after the full step, while the balances had 0.01-0.1. The repeated round had a length of 0.3 | Acceptance ignores the master's slacks |
| Raised duals stopped nothing | At `μ` = 4·10⁻⁷, `z/s` is a thousandth of the network's curvature. Three more factorizations left lengths of 0.13, and a row that was violated already was never raised | From `μ` = 10⁻³ and 500 buses, one solve with trial forces measures each row's stiffness, and its dual grows until the step stops at 0.9 of the slack. This applies to any length below 1 |
| False cycles | The same slack residuals counted as a cycle. Each restoration cost 15 iterations, twice per run | Only a feeder's mismatch or violation counts |
| A false shortage | A load has 544 Mvar per MW, so the barrier's price of Q at `μ` = 10 looked like 39,000 $/MWh. The run continued at a cost weight of 0.01, with 5,000 more variables and a further restart | A mostly reactive load counts per Mvar |
| The final proximal term ignored the cost weight | At a weight of 0.01, its 0.1 was 25 times a DER's secondary curvature. 230 iterations gained 0.4 $/h each or less | It is multiplied by the cost weight |

What remains is the problem's own nonconvexity. 4,092 generators sit behind their own transformers, and congested pockets have negative prices, which pay for the losses of
circulating reactive power. The KKT matrix then has 30-100 excess negative eigenvalues, nearly all at such generators. Each must travel to a bound, and does so only once the barrier no longer holds it.

## Each change

`case13659_pegase` with 40 feeders (seed 20003), from 16:45 and 12:00. Counts are chaotic: a single warm run varies between 25 and 100.

| Variant, cumulative | Cold | Warm, mean | Rounds beyond iterations |
|---|---|---|---|
| b46a3660, 16:45 only | 72 | 49 of 2 | 9-23 |
| Acceptance | 75, 94 | 52 of 4 | 2-10 |
| Cycles and the proximal term | 61, 120 | 49 of 6 | |
| Stiffness | 51, 64 | 40 of 6 | |
| For any length below 1, and the shortage | 41, 119 | 32 of 8 | 3 |

On 18 PGLib networks of 1,000-3,100 buses without feeders, under five kinds of offers (seed 20011, 180 solves each):

| Variant | Cold: mean, largest | Warm |
|---|---|---|
| Before | 24.0, 254 | 18.8, 106 |
| Acceptance and stiffness | 22.5, 122 | 18.1, 110 |
| For any length below 1 | 21.5, 74 | 17.4, 71 |

Raising violated rows too lowered the means of two seeds from 21.9 and 17.9 to 21.4 and 17.2.

## Failed warm runs

A secured warm run could fail, and the diagnosis, a cold run and its screenings then took over 130 further iterations. In the traced case, one full step took an omitted limit of a small branch
to 4.6 times its rating. The linearized limits were then infeasible: the lengths fell below 0.01, and the duals grew until they looked like a sign of infeasibility.

From 500 buses, the master now halves a step, before any round, until no omitted limit exceeds twice its rating. From the same iterate, that forecast took 91 iterations instead of 183, and cost 1% more in another minimum.
The rule changed three of seven other forecasts, which took 186 iterations instead of 204. A limit of three times the rating changed none.

## The run without shedding

`case19402_goc` sheds 1.6 MW at buses that are not short, because serving it costs more in N-1 penalties. Every forecast therefore made a rejected run `without_shedding`, of 25-30 iterations with 2,400 feeders.
It now ends by [the rule of the comparison with holding](searches-at-night.md), once its devices are fixed. In one trace, that rule held at iteration 11 of 30.
The run is still needed: [at night](searches-at-night.md) it found a result without shedding in four of four intervals.

## Checks

With 200 feeders from 16:45, as in the problem above:

| Network | b46a3660: cold; warm | c5fa2a38 | Cost |
|---|---|---|---|
| `case13659_pegase` | 397; not run | 86; 57, 34, 30 | +0.03%, in another minimum |
| `case19402_goc` | 24; 12, 11 | 23; 11, 12, 13 | Within 0.005% |
| `case10192_epigrids` | 24; 19, 13 | 21; 18, 12, 17 | Within 0.005% |

| Benchmark | b46a3660 | c5fa2a38 |
|---|---|---|
| `convergence pglib --seeds 20031 --max-buses 9000 --scenarios own negative`: p50 and p99, cold; warm | 20, 54; 13, 44 | 19, 48; 13, 42 |
| `convergence generated --seeds 20021 --feeders 40 120 --forecasts 4` | 72 of 72 | The same, with equal medians |
| `optimality --grids 30 --first-seed 20041 --many-feeder-grids 0` | Stopped early | All pass |
| `shortages --seed 20061 --min-buses 100 --max-buses 2400`: p90 of new and cold shortages | 45, 34 | 48, 40; the same count of verdicts |
| `infeasible --seed 20051 --buses 600 --feeders 60` | `many_feeders` omits one cause | The same. `exclusive_windows` takes 55 iterations instead of 41 |

The same benchmarks ran again after the other changes of speed, with each seed one higher, and with 14 grids from seed 20071 for `optimality`:

| Benchmark | b46a3660 | 037e4e92 |
|---|---|---|
| `convergence pglib`: p50 and p99, cold; warm | 20, 72; 13, 47 | 19, 71; 13, 33 |
| `convergence generated` | 72 of 72; at most 22 iterations | 72 of 72; at most 25 |
| `optimality` | All at Ipopt's minimum | The same |
| `shortages`: p90 of new and cold shortages | 51, 33 | 50, 33; the same count of verdicts |
| `infeasible` | Every cause | Every cause, within two iterations. It exits with 1, because `many_feeders` took 2.02 times a cold solve in its one timing on a shared machine, with 38 iterations against 37 |

`ablation` and `ramp_shortage` were not run.

## What did not work

| Attempt | Outcome |
|---|---|
| The stiffness rule at every barrier | Small cases failed their first run: a violated row's dual grew until it looked like infeasibility |
| The stiffness rule below 500 buses | No fewer iterations on twelve small networks. In each of three versions, two to eight tests of small cases near infeasibility or with kinks took longer or ended in another minimum |
| A Laplacian of only the concave branches, or a margin of 1.1 or 2 | No consistent gain. A margin of 2 ended 0.3% dearer |
| Keeping the corrector unless it halves the length | Cold: 226-313 |
| A constant proximal term of 0.004 or 0.04 times the median price | Cold: 162, and over 700 |
| Barrier weights that differ by 10%, to break the symmetry of identical generators | Lower minima by 0.01%, but no fewer iterations |
| Twice the overshoot, 2.5 times the voltage radius, seven directions, a barrier ratio of 0.25 | Within the noise |
| Holding the barrier by `Δs·Δz` also with priced limits | Within the noise |
| No late proximal term | Warm: 95-130 |
| Controlling that term by the balances alone | PGLib: 21.9 and 17.6, against 21.4 and 17.2 |
| Convexifying the generators' P and Q instead of the branches below `μ` = 10⁻⁶, and scaling the buses' own weight by the price | Pegase warm: 35-38 against 38-54. PGLib: 18.5 with a maximum of 252, against 17.4 and 71 |
| A barrier floor without the slacks' residuals | Pegase: warm 31, but cold up to 175 |
| A secured warm start at 10⁻³ instead of the shortage's 0.1; rounding at a barrier that follows the cost weight | 77 and 67 against 66, for four forecasts each |
| Widening the slacks of a run whose steps have no length | It needed 3-11 such restorations, and 107-151 iterations |

## What stands in the way

The aims were 60 iterations cold and 25 warm. Plain runs on `case10192_epigrids` and `case19402_goc` meet them. On `case13659_pegase`, warm runs take 26-57, and cold ones 40-90, with a tail of up to 175 around noon.
The comparison with holding added 24 and 36 iterations to two of six warm forecasts with 200 feeders; its worth there was not measured.

That tail is a descent through the negative-price pockets at `μ` ≈ 10⁻⁶: each full step gains about 8 of 3,074,000 $/h and changes some price by half of the median, and 80 of them gain 0.03%.
The stationarity tolerance admits no earlier end. One multiple of the Laplacian serves all pockets, so a weakly concave one is left slowly. A correction per pivot was not built.

With 2,400 feeders, a warm start that has shed load also spends about 12 iterations before it restarts with its supply voltages.

The cold forecast of 12:00 on `case13659_pegase` with 200 feeders is called infeasible, with the same surplus of 157.2 Mvar at one bus, by b46a3660 and by 037e4e92. That takes about 650 and 680 iterations.
The first run keeps that imbalance for over 200 iterations, with lengths near 0.1, because only a steady imbalance of P counts as a sign of infeasibility. Counting Q too was not tried.

# Fewer N-1 passes, and right prices

**Problem.** With N-1 rows and reserves, a warm interval took 20-60 iterations and two to five screenings, against 13-16 iterations without them. Small cases had wrong
prices, large ones lost further power flows, and one peak shed 600 MW. [The rows](security-rows.md) are unchanged; this entry is about when and how they are corrected.

## The 600 MW

`real_day --feeders 2400 --seed 92101` at 19:15, cold:

| With | Shed, MW | Cost with penalties, $/h |
|---|---|---|
| Neither security, reserves nor interfaces ([earlier](../measurements/one-run-at-full-scale.md#the-as-found-peak)) | 25 | 1,664,221 |
| Interfaces | 556 | 6,971,290 |
| Security and reserves | 171 | 9,592,534 |
| All three | 612 | 12,171,047 |

It is no bug, and the reactive reserve did not apply. Interface limits are hard. The area of `area22253` may import 400 MW, and has about 4,730 MW of load and 3,894 MW of available generation,
so it lacks 436 MW before its losses and batteries; 559 of the 612 MW are shed in it. The workload sizes its interfaces at 80% of the load and with full sun and wind. It stays as it is.
With security alone, load is shed where a MW relieves more than 5 MVA of overloads at 2,000 $/h each. Those two results are local optima; no independent solver fits them.

## Warm intervals

42 warm intervals from seven times of the as-found day, with 200 feeders on `10192_epigrids`, seed 92101. To save time, these screened only the 100-900 outages near a limit.

| Variant | Iterations | Screenings | Sum of the seven mean costs, $/h |
|---|---|---|---|
| Before | 1,137 | 131 | 10,538,183 |
| No screening before convergence; no comparison with holding; a shortage starts at the warm barrier | 786 | 44 | 10,536,605 |
| That, and the carried rows are chosen and fitted again | 739 | 44 | 10,535,981 |

- **A running iterate is a worse place to fit rows than the last optimum.** Its barrier moves the voltages, so the screening found a gap, and the correction restarted the barrier.
  But where carried rows are wrong in every interval, late passes cost more: `2312_goc` took 50 iterations instead of 27, and `3022_goc` 137 instead of 67. So a run skips the early screening
  only if the last solve's first one was accurate. Judging that by the unpriced excess alone left `2312_goc` at 49; it needs the gap too.
- **Rows' prices looked like a shortage** from 16:30 on, and each interval restarted at `μ` = 0.1. Twelve intervals took 362 iterations before, 240 with the shortage from the warm barrier, and 195 without it.
- **The comparison with holding** took 19-34 iterations in a third of the night's and morning's intervals, for at most 5 $/h. It now needs the rows' accuracy, 0.03%.
- **Exact carried rows were worse,** against my expectation: 221 iterations and 17 screenings in nine intervals, against 139 and 9. Generators change their reactive modes between intervals.
- **A pass after convergence** took 10-17 iterations from a barrier of its error, 9-11 from a hundredth of that, and 5-8 from a thousandth with the binding rows keeping their multipliers.
  A barrier of 0.003 times the error made a cold solve's second pass twice as long, hence the cubic rule.

At full scale on 32 cores: `real_day --as-found --security --reserves --interfaces --feeders 2400 --seed 93821 --hours 16.333-16.917`, three alternating runs of 89d886bb with and without these changes.
Two of the runs without them reached a timeout of 190 s before their last interval, so their p50 is of five intervals.

| | Without | With |
|---|---|---|
| Warm iterations | 62, 42, 33, 31, 39, 54 | 31, 21, 19, 27, 19, 18 |
| Warm latency, s: p50; maximum | 13.1, 12.8, 13.7; 16.8-21.2 | 7.7, 7.4, 7.1; 12.4-13.0 |
| Of the p50, s: feeders; master with its screenings; release check | 7.1; 3.6; 0.5 | 4.1-4.4; 2.2-2.4; 0.5 |
| Cold: seconds; iterations | 19.1-22.9; 74 | 18.0-20.5; 53 |
| Mean cost with penalties, $/h | 943,000 | 943,600 |

At the peak of seed 92101, three intervals took 74, 26 and 28 iterations instead of 71, 33 and 33, and cost −0.08%, +0.05% and +0.16%. Both cold results cost 1.2% more than at 451211c9;
the cause is another change, and was not isolated.

**The p50 misses its target of 5 s.** The feeders and the release check alone take 4.8 s. What is left in the master, from profiles on a loaded machine:

| Route | Measured | Its largest gain |
|---|---|---|
| The Newton step | 53 ms per iteration: 3.0 factorizations of 7.4 ms, 4.9 solves of 3.5 ms, 4.5 ms for the voltages' compliance. Filling the border is 4.6 ms of it | 1.0 s, and 0.1 s from the border. Not changed |
| The release check of the outages in SIMD lanes | 0.4 of the screening's 0.8 ms per outage | 0.2 s. Not built |
| The workers' setup of a screening | 0.02-0.1 s of a worker's 0.3 s alone. With 32 at once, a screening takes 1.0 s | 0.1 s. Not changed |
| Screening only the outages near a limit | 1-5% of them | 0.4 s. Rejected: the result must account for every outage |
| Fitting the carried rows after the publication | 42 ms, and 49 ms for a new ordering | 0.1 s. Not built |

Screening takes 0.54 ms per outage on `10000_goc` and 0.48 ms on `9241_pegase` at a load of 40, and 0.62 ms on both with the master's candidates at the intact voltage limits. With those and the
release check it takes 1.00 and 1.17 ms. On `10000_goc`, the reactive limits are 34% of the 0.54 ms, the substitutions 21%, and calls from Python 7%.

## Large networks

On `3022_goc`, P jumped by up to 700 MW in every pass, among generators with equal offers, and voltage rows were then wrong by 0.05 pu. Only Q had a proximal term. Six intervals, seed 3802:

| P's weight over Q's | `3022_goc`: cold; warm median | Largest unpriced excess | `4917_goc` |
|---|---|---|---|
| 0 | 194; 98 | 1.82% | 75; 48 |
| 0.01 | 91; 79 | 0.82% | 60; 26 |
| 0.1 | 91; 49 | 0.10% | 60; 30 |
| **0.1, from one pass later,** so that fewer results have it in their prices | 86; 62 | 0.09% | 60; 28 |

Damping a warm run's first correction gave 54 and 23, and carrying the exact rows with undamped P gave 163 and 52.

**Further collapses had two causes.** On `2736sp_k` they were false: tightly coupled generators cycled between their limits at healthy voltages. They now switch one at a time after a cycle, and both outages converge.
On `2869_pegase`, a collapsed outage had no row, so the dispatch lowered its bus from 1.035 to 0.99 pu. With a row at each of its ends, 0 of 12 intervals have more collapses than the plain optimum
instead of 3, and 0.3 on average instead of 1.3, for 1% more cost. `2853_sdet` rose from 16 to 24, against 511 in its plain optimum. `9241_pegase` keeps one more in 2 of 5: its bus is at 0.62 pu
after the outage in the plain optimum, and that row is at its price already.

Six networks that no choice had used, at 89d886bb: `benchmarks.security intervals --seed 93811`.

| Network | Results | Iterations: cold; warm median/maximum (plain) | Largest unpriced excess | Outages without a power flow (plain) | Results with more than plain |
|---|---|---|---|---|---|
| `2746wp_k` | 40 | 39; 17/45 (7/9) | 0.66% | 1.8 (1.8) | 2 |
| `3375wp_k` | 27 | 47; 32/93 (11/72) | 0.57% | 1.1 (1.3) | 0 |
| `4837_goc` | 20 | 90; 39/96 (7/7) | 0.65% | 1.9 (2.0) | 3 |
| `6468_rte` | 12 | 52; 16/37 (9/13) | 0.29% | 2.0 (2.0) | 0 |
| `7336_epigrids` | 12 | 68; 27/42 (7/13) | 0.71% | 8.0 (9.3) | 0 |
| `19402_goc` | 4 | 68; 46/53 (14/16) | 0.35% | **7.2 (5.0)** | 4 |

No solve failed, and none of the 115 results has an unpriced excess above 1%. Three intervals of `3375wp_k` have no plain optimum. **Nine results miss the target for collapses.**

A solve never sees the plain optimum: it tolerates the collapses of its first screening, which were 8 on `19402_goc`. Repeating that screening at `μ` = 10⁻⁶ found the right 5, and the reserve and the retreat
then reached 5, but in 169 iterations instead of 68 and at 6.5% more cost. The next warm interval had 7 again, because it has no dispatch to retreat to. That is the switch `plain_barrier`, which is off.
Not tried: a plain solve and its screening in every interval, which would add 15 iterations, and rows at a partial outage that still has a power flow.

## Small networks

`benchmarks.security stressed` draws cases of 5-39 buses. On the 48 of seed 3801, five prices missed the central difference by over 2%.

| Cause | Evidence | Change |
|---|---|---|
| The gradient of the slack's shares was clipped at three times the remaining reserve | Prices of `5_pjm__api` were 40% off Ipopt's; with 10, 100 or 10,000 times they are within 2% | 100 times |
| A collapse in a discarded descent called for the reserve, and any solution with it then ranked first | 123,672 $/h with a collapse displaced 110,423 without one | Only collapses, excesses and cost rank |
| A value jumps at the edge of the reactive tolerance | 4 of 72 prices missed with 0.1 Mvar, and 2 with 0.001 | 0.001 Mvar up to 500 buses |
| A cut slightly above its pair's value | Four passes ended at the same point | It is lowered |
| A solution 0.02% dearer was preferred for its prices; a descent ended at a gap of 0.001%, or when its damping cost nothing | Neighbouring loads ended 0.03-0.04% apart | 0.001% and 0.0001%; only a settled descent ends |
| Cuts form several false kinks in a row | 153,741, then 133,896, then 126,013 $/h | A descent that gains drops its cuts again |

The earlier entry blamed the missing curvature. That was the clipped gradient, so no quasi-Newton term was built.

On the 72 cases of the unused seed 93812, eight prices miss the central difference, against ten at 451211c9, and the mean iterations rose from 107 to 125. Seven of the eight are within 2% of the range of the one-sided
differences, which a kink or another local optimum within 0.2 MW separates; one is 2.6% outside it, against two before. Ipopt had solved 28 of the 36 cases of up to 24 buses when it was stopped. **Their costs are within 0.02% of its,
and the prices of 27 within 0.7%; one is 7.9% off.** It ends 0.002% above the optimum. Ipopt did not finish two stressed cases of 30 and two of 39 buses in five minutes, so those sizes have no reference.

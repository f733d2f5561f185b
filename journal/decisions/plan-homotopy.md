# The warm run of a large secured plan

**Problem.** At b46a3660 a warm plan took 53-94 iterations on `case13659_pegase`, with five factorizations and 10-14 triangular solves each, and 17-41 on `case19402_goc`.
The figures here are replays of consecutive stored horizons of the secure day from 16:45, seed 20001, with five intervals. They have 200 feeders unless stated, and
their rows come from the 250-750 outages that have a finding. Times are of one thread on a busy machine.

**Cause.** The warm barrier of 0.03 was 100-300 $/h per inequality at the cost weight that N-1 rows need. The first step removed all residuals at that barrier, so it went to the
center of the feasible set: 0.58 pu of voltage and 2,400 pu of P in all. The run was in effect cold. It then had to follow the central path down with steps of 0.1-0.3, which a few
dozen of 400,000 inequalities shortened. The least inertia correction left the matrix almost singular, and its search cost three further factorizations per iteration.

## Design

`plan/homotopy.py` shifts every slack and multiplier of the last solution until their product is a large barrier. Each step then lowers the residuals by the same factor as the barrier.

| One change, as the iterations until a barrier of 1 $/h | `case10192_epigrids` | `case19402_goc` | `case13659_pegase` |
|---|---|---|---|
| The last barrier of 1 $/h, with one pair's overshoot of 2; of 30 and a proximal term | 15; none in 15 | | ; none in 20 |
| A shift to 300 $/h | 8-9 | 13-15 | 25-28 |
| Also a fixed regularization of 4 instead of about the least, which is 0.7-1; of 10 | | | 9-14; 9-13 |
| Also a shift to 2,000-3,000 $/h; to 30,000 | 5-6; 12 | 8-12; none in 22 | 7-11; none in 22 |
| The same with all residuals removed in each step | 10 against 6 | 11 against 9 | 11-13 against 7-11 |
| Without the second-order correction | 8 against 4 | 23 against 16 | 19-28 against 10-15 |
| A voltage's slack in pu, and not in units of 0.04 pu: all iterations of four plans | 60 against 54 | 76 against 65 | 135 against 105 |

- **The end.** A nonconvex plan gains 0.03% per iteration for a hundred iterations, by moves that its linear N-1 rows do not survive. Without a growing regularization,
  such a run never reached an imbalance of 0.01 pu. With it, three or four steps do. A growing proximal term alone did not suffice, because it hardly resists a change of voltages.
- **Violated rows** get their excesses before the shift. One plan with 2,400 feeders, whose rows were violated by 3.3 pu, took 19 iterations instead of 40.
- **The Krylov tolerance** is a tenth of the primal error, and at most 1e-5 of the load. Only the relative tolerance took 3-4 solves per iteration instead of 4-7 on the large networks,
  but most runs of a small one with reserves failed.
- **A cold plan** gets its rows from two screenings, each followed by such a run, and a third after publication. Before, the passes for unpriced excesses had added two to its one by mistake.
  The cost after a screening is 3-18% above the last one's with one pass, and 0.1-2% with two.

| Also tried | Result |
|---|---|
| A proximal term about the last solution's Q, of 0.5 $/h per Mvar² | Equal iterations, and a cost 0.4% higher |
| A proximal weight on only the generators; slacks in units of each device's range | Within the noise |
| A second direction with raised multipliers after a step below 0.5 | A third fewer iterations, at half as much work again for each |
| More damping after each short step | No gain, and two failures: the residuals can then not be removed |
| A new shift after three short steps | No gain on the large networks, and mixed on small ones |

## Result

The *true cost* is that of all intervals with the penalties of a screening of the plan. It differs from the plan's own by up to 5%, and once by 24%, because of the rows' errors.

| Consecutive warm plans | Iterations: before; after | Factorizations | Solves | CPU seconds | True cost, after over before |
|---|---|---|---|---|---|
| `case10192_epigrids`, four | 68; 59 | 69; 59 | 713; 403 | 10.3; 7.5 | +0.04%, +0.02%, +0.03%, 0.00% |
| `case19402_goc`, four | 116; 57 | 330; 61 | 1,432; 382 | 54; 14 | -9%, -0.1%, +0.1%, +0.1% |
| `case13659_pegase`, four | 230; 67 | 1,049; 71 | 2,485; 266 | 78; 12 | -0.1%, -0.2%, +0.9%, +0.4% |
| The same with 2,400 feeders, two | 181; 42 | 831; 49 | 2,214; 283 | 78; 11 | -15%, -4% |

The first plan of each row starts from its own version's cold plan. On `case10192_epigrids` the final barrier is now 0.1-0.2 $/h instead of 0.003-0.03, which explains that row's costs.
On the others it was 0.02-1 $/h before as well.

## A proximal term on Q

With 2,400 feeders, consecutive plans of `case13659_pegase` never settled. Each moved Q by up to 3,000 Mvar at a generator, where its rows no longer held, and the next one
shed 11 MW to meet the refitted rows. The binding case gets such a plan's outputs as ranges. A warm plan with N-1 rows now has a proximal term about the last plan's Q.

| Weight, $/h per Mvar² | True cost of five consecutive plans, in 10⁶ $/h for all intervals |
|---|---|
| 0 | 28.0, 27.2, 30.3, 26.4, 30.8 |
| 0.05 | 22.4, 21.3, 25.0, 21.9, 28.2 |
| 0.5 | 21.8, 21.7, 21.4, 21.5, 21.5 |
| 5, and 0.1 on P | 22.7, 21.9, 21.6, 21.5, 21.5 |

The weight is 0.4. It raises the plans' true cost by up to 0.1% on `case10192_epigrids` and 0.3-1.7% on `case19402_goc`. In closed loops of seven forecasts with 200 feeders,
the binding cost with penalties changed by -0.2% to +0.05% on the first, by 0.2-0.7% in the first three forecasts on the second and by -0.1% to +0.2% later,
and by -0.4% to +0.8% on `case13659_pegase`, whose binding solves took 666 iterations instead of 899 in six. With 0.1 and 0.2, the plans with 2,400 feeders still alternated, by 19% and 8%.
The first pass of a cold plan has no such term: with it, the plan cost 1.5-4% more.

A weight in proportion to the last rows' error cost nothing on those two networks. But after one accurate plan it vanished, and the next plan of `case13659_pegase` cost 29.7.
A weight that decays slowly would need a further field in the stored warm start.

## The cold plan

The first run of a cold plan only finds the point of its first screening, so it ends at a barrier of 0.003 and an imbalance of 0.1 pu. Its two passes follow at once,
before the plan's searches and restrictions. Their screenings are complete in one interval of each topology, instead of two.

| | `case10192_epigrids` | `case19402_goc` | `case13659_pegase` | With 2,400 feeders |
|---|---|---|---|---|
| Iterations of the three runs at b46a3660, with a fourth on the hard networks | 19 + 23 + 15 | 20 + 24 + 17 + 15 | 42 + 47 + 22 + 18 | 35 + 77 + 19 + 30 |
| With the homotopy | 19 + 19 + 13 | 20 + 23 + 16 | 42 + 30 + 25 | 35 + 24 + 23 |
| And the coarse run, whose true cost is equal or lower | 11 + 14 + 13 | 12 + 20 + 17 | 19 + 27 + 22 | 21 + 25 + 23 |
| One complete interval, with every outage: true cost | +0.03% | +0.1% | | +0.3% |

The first pass may shed load from its start. One that found this out only at its end took 50 iterations.
An `inertia_margin` of 4 in the coarse run changed those counts little, and made a run of `case2000_goc` with four hours fail.
A cold plan of a hard network thus screens every outage twice before its publication, instead of eight times.

## False searches

At the evening peak of `case10192_epigrids`, 5 of 21 plans searched for a distant minimum, with 73-191 iterations of one interval. Congestion had caused prices of Q of both signs,
and the negative one was 7-13% larger. At a real surplus on `case2000_goc` it was five times larger. With a rising load it must now be twice as large, which removes four of the five.
A search also ends once the load's trend has lowered the surplus, which takes the fifth from 73 iterations to 31.

## Unseen seeds

Closed loops of `real_day --secure --local`, with the earlier runs of the plan and with these, on otherwise equal code.

| Workload | Before | After |
|---|---|---|
| `--case rts_gmlc --feeders 20 --seed 20011 --look-ahead 240 --hours 14-22`: plans; $/h with penalties | 96 of 96; 318,300 | 96 of 96; 318,400 |
| Its warm runs' iterations: total, median, maximum | 1,363, 13, 106 | 996, 10, 21 |
| `--case case2000_goc --feeders 40 --seed 20012`, from 21:00, whose penalties are 17 times its cost: the first six warm runs | 42, 34, 41, 64, 28, 33 | 21, 20, 44, 15, 20, 18 |

Both workloads still search in a third of their plans, with up to 185 iterations of one interval, because their priced overloads cause negative prices of Q at a falling load.
With 60 outages and seed 20002, the night of `case2000_goc` from 21:30 has two crossings, and all 20 forecasts are secure and have their plans.
`plan_regret --seed 20021`, whose small plans lack this run, has regrets of 5.5e-10, 7.7e-7 and 8.8e-8 at 12:30, 16:18 and 18:00.

## What stands in the way

- A third of a warm plan's 5 CPU seconds with 2,400 feeders is serial: 0.55 s for its start and the ordering of its matrix, and 60 ms per iteration in many short NumPy calls.
  No call has more than a seventh of that. Four threads took 2.5 s. Ordering the islands on threads saved 0.09 s, and was not kept.
- A cold run still searches for the least inertia correction, with four or more factorizations per iteration on `case13659_pegase`. To the full accuracy, the homotopy from a cold point took 12, 14 and 30 iterations
  instead of 19, 20 and 42 with 200 feeders, but over 60 instead of 35 with 2,400, where the excesses of voltage windows shorten its steps. A proximal term on the voltages did not help.
- With 1,000 interfaces of ten random branches, a plan takes 1 GB and its usual time. An elastic plan cannot omit the distant ones: it takes 1.4 GB, and 7-19 s per iteration on one core.

# Rounding taps and capacitors

Whole positions must be published within twice the latency of a solve with fixed devices. Branch and bound over thousands
of devices cannot do that, so each feeder chooses its own positions once, at a barrier of 1e-4, and the same solve
continues. All figures are single runs on a busy machine.

## The first version, 234be93

It fixed the devices from the source outward, and tried the farther position only in doubt. It matched enumeration on five
small cases, and took 1.5 to 1.8 times the continuous latency at the median. Rounding at a barrier of 1e-3, 5e-4 or 2e-4
made three regulators alternate under a constant forecast. Its faults:

- Its trial solves stopped at the barrier level's tolerance, a violation of 0.03 pu, and nothing checked the outcome.
  13 of 420 generated forecasts were lost.
- It never compared its choice with holding, and 8 to 18 of 106 devices moved in every interval of a constant forecast.
- After one failed run it froze every device in the grid, also where the present taps were infeasible.

## Trials, 5aa1dbb

Trials now converge to 1e-6, with penalties steep enough that one merit orders feasible and infeasible positions. Softness
of 1e-11, 1e-12 and 1e-13 gave the same positions within 1 $/h on six evening intervals of the real day; 2.6%, 4.0% and
4.9% of the trials did not converge. A feeder took 8 to 23 factorizations per interval before the search over single steps worked.

| Finding | Response |
|---|---|
| A capacitor rounded last had no feasible position, because the taps had been fitted to its fraction | Round again with that device first |
| With a relaxed cost of `n²` operations, feeders and their bus's voltage crept together by one step per interval: 24, 24, 22, 16, 16, 10, 7, 3 and 2 steps under a constant forecast | `n² / 8`: 45, 8 and then 0 steps, with a result 3 $/h of 33,690 higher |
| The gradient was read from a column that the pivot overwrites, so no single step ever looked promising. Only the enumeration test showed it | A column of its own |

## Isolated positions, 3de58aa

A chain of three regulator banks on a fixed bus voltage, with 12 seeds and five lower limits from 0.945 to 0.965 pu, has 48
cases whose relaxation is feasible. Six were lost, although a mixed-integer program on an independent power flow found
positions with margins of 0.00007 to 0.0022 pu.

| Change | Lost, of 48 |
|---|---|
| Single steps; after a failure, a search with limits narrowed by 0.003 pu | 6 |
| A mixed-integer repair of infeasible trials | 6: trials with violations near 1e-5 counted as feasible |
| Trials that wait for their duals, and the repair for margin after a failure | 1 |
| Stopping at the first feasible repair, by beam search | 0 |

`scipy.optimize.milp` was dropped: it hung for good in a process forked after its parent had called it. The beam search is
not exact. On 24 further seeds it lost 2 of 101 cases: one has no whole positions, and the exact program had solved the
other. Such a case ends as `did not converge`, without naming the feeder.

## Moves that cost more than holding

A substation's tap and its bus's voltage are substitutes. The relaxed cost of a move is below its real cost, so the relaxed solution
moves both, and at the new voltage the trial of holding is infeasible. One feeder took three tap steps for 3,219.00 $/h, where
enumeration finds 3,215.10. No feeder can see that by itself, so the master now saves the converged solution, solves with all devices held,
searches again from there, and keeps the cheapest.

| Random grids of 1 to 3 feeders, 96 per row | Costlier than holding: before | After | Mean iterations: before | After |
|---|---|---|---|---|
| Development seeds; held run from a barrier of 3e-3 | 10 of 81 | 1 | 19.2 | 26.7 |
| The same from `rounded_barrier`, 3e-4 | 10 of 81 | 0 | 19.2 | 26.6 |
| Unseen seeds, final design | 28 of 86 | 0 | 17.4 | 25.7 |

The first design searched again only if holding had won. It left the example at 3,219.00: holding costs 3,221.97, and one capacitor step from there gives 3,215.10.

On 40 afternoon intervals of the real day, holding won 5 of 38 comparisons with 24 feeders and 1 of 40 with 200, each time by
at most 2e-6 of the cost, and a comparison took 5 to 22 iterations. That would miss the iteration targets, so
`holding_feeder_limit` is 32. Not tried: a relaxed cost that is linear in the steps, which would remove the cause at every size.

## Open

A repeated forecast takes 12 iterations with devices against 8 without, because the solve returns to a barrier of 3e-3
after the search even if every device is held. The [cost of a step](secondary-costs.md) has its own entry.

# The solver of a look-ahead plan

**Problem.** A myopic dispatch empties batteries before a shortage, and starts slow units too late. A prototype had shown that the master can solve all
intervals at once with reduced feeders, with an island per interval and a Krylov method for the rows between them. It patched modules, and had no
reserves, shortages or N-1 rows. Unless a row says otherwise, a figure here is one run, in iterations or CPU seconds on a busy machine.

## The formulation

| Question | Chosen | Rejected |
|---|---|---|
| Intervals of unequal length | Each interval's conditions are divided by its weight, so only the coupling rows' force has it | Weighting the costs. Every priced family (shedding, overloads, reserves, N-1) would need a price per element |
| Charging and discharging at once | The capacity's rows count the net power, with a corner that is rounded over 1% of the rating | Fixing each side after a relaxed run, which takes further runs at every negative price. Not built |
| A device's rows | A dense Gram-Schmidt process per device, which also serves a battery with a ramp limit | Tridiagonal recurrences, which do not cover the two kinds of energy rows. Applying the dense factors takes 4-11% of a plan |
| A unit of several machines with ramp limits | Its range is divided among them | Its rows inside the chain. The division can only restrict the plan |
| A later shortage without `[shortage]` | The plan sheds load, at the default price | Failing, just when preparing matters most |
| The warm start | Each island continues from its own last solution. With intervals of 5, 5, 10, 20 and 20 minutes, that is the nearest in time for the last three | Shifting every row's multiplier. Only a [crossing](plan-night-crossing.md) shifts, and only the dispatch |

**A wrong guess:** the master's infeasibility monitor seemed reusable. It averages all multipliers, and a cold barrier gives a DER of a few kilowatts one
of 1e7, so a plan of the generated grid failed at iteration 0. A plan now watches only its prices.

## The transfer

A binding generator gets the force of its first ramp row as a cost, which doubles over a tenth of its reach. A battery gets the value of its energy.
With bounds alone, as in the prototype, a price that only the ramping unit sets is wrong.

| `plan_regret`, seed 5301 | Without a plan | With bounds | Offers only |
|---|---|---|---|
| 05:30, ramps scaled by 0.3 | 8.7e-4 | 4.2e-8 | 4.2e-8 |
| 18:00, ramps scaled by 0.5 | 1.2e-6 | 1.2e-7 | 1.2e-7 |

So bounds gain nothing in cost. They stay, at least a fifth of a reach from the planned output, because without them the binding case of
`test_crossing.py` converges to another minimum.

With the final transfer and ramps scaled by 0.5, seed 5302 has regrets of 2.6e-7, 3.8e-9, 1.2e-8 and 1.1e-8 at 05:30, 07:00, 17:30 and 21:00,
against 1.5e-4, 2.5e-6, 1.3e-6 and 7.7e-7 without a plan. Seed 5303 with four hours has 4.7e-9, 8.6e-9 and 1.3e-8 at 06:00, 15:00 and 19:30,
against 1.2e-7, 4.4e-5 and 6.6e-7. Ipopt found no reference for seed 5301 at 16:20, at any of three ramp scales.

## A battery's reserve

An award needs stored energy, which couples it with every earlier output. The award is a variable of the border, and the intervals' weights make that row
unsymmetric, so neither the chain nor the border can take it. The rule is not convex either. A first run therefore ignores it. If that leaves an award
without energy, two further runs have floors for those awards, or only the awards that the energy permits. The cheaper one is the plan.
Against a mixed-integer model of 40 random horizons, 13 were off by up to 5% before, and an interval could be lost. Now 11 are off by up to 1.8%.

## Voltage windows

A feeder's window is the linear estimate that limits the master's steps. It depends on the feeder's present Q, so an edge of 0.985 pu can later be passed to 0.94.

| Variant | Outcome on the nights of the real day, 200 feeders |
|---|---|
| Hard, narrowed by 0.005 pu | At seed 9504, the plan of 23:15 has prices of -1e6 $/MWh and sheds 175 MW, although the myopic dispatch is feasible until 01:15 |
| None | The plan lowers voltages to 0.91 pu that feeders need at 0.936. It crosses at 23:15, too late, and stays at prices of -1e5 |
| Hard, only edges within 0.008 pu | Seed 9504 is solved. At seed 5314 three plans fail, and at 5312 the plan's prices are +23 where the exact ones are -35 |
| **Priced, all edges, widened by up to 0.015 pu** | Those three plans converge in 11-18 iterations |

## Speed

On `case10192_epigrids` with 2,400 feeders and five intervals, a warm plan without N-1 takes 16-18 iterations and 4.9 s on one thread. 70% of that is in kernels that run on eight.

With N-1, a reserve and interfaces, at 17:05. The feeders' totals are those of 15:00, scaled. Each row is one change from the first:

| Change | Iterations | CPU seconds, without screening |
|---|---|---|
| A warm barrier of 0.01 | 53 | 34 |
| At most two directions per step | 28 | 11 |
| Tolerances 10-100 times larger | 43 | 25 |
| A proximal term on Q, of 0.01; of 0.1 $/h per Mvar² | 46; 31 | 27; 19 |
| No rejected steps, with the larger tolerances | 61 | 30 |
| **A barrier that never rises,** with the larger tolerances | 12 | 7.6 |

The many small DERs make the step's `ds * dz` large, which raised the barrier again and again. Without N-1 on `case2000_goc`, a barrier that never rises
took 1,135 iterations instead of 928, so only a secured plan has it. The Krylov tolerance was the barrier, which cost 58 triangular solves per iteration.
At a tenth of the point's error, and with three directions, it is 41-43. At the whole error, one of two runs failed.

| Screenings of a warm plan | All outages | Comment |
|---|---|---|
| The binding solve's passes | 5 per pass | On a very insecure `case2000_goc`, 4 of 6 plans spent their budget |
| One pass more if an excess above 10% is unpriced | 5-10 | 40-132 iterations there |
| **Once, after the run; two intervals completely** | 2, and 160 outages in each other | 29-43 iterations there. A new limit reaches the plan one case late |

Covering the carried rows' violations by their excesses, at a barrier of 0.1, took that case from 34-104 iterations to 29-43.

A cold plan first screened during its run. At full scale it was late before it had any solution, so every later plan was cold too. It now converges without rows,
and then makes at most two passes, of which a deadline keeps the best.

| Final state, `case10192_epigrids`, one thread | Iterations | CPU seconds of the runs; of the screenings |
|---|---|---|
| N-1, cold at 19:00 | 23 + 18 + 18 | 25; 30 |
| N-1, warm at 19:05-19:15, two of three with a search | 13-18 | 5.5-9.3; 10-12 |
| N-1, warm at 02:05-02:15, two of three with a search | 7-8 | 3.2-4.1; 8 |

[Later changes](plan-latency.md) replaced these tolerances, directions and passes of a large secured plan.

**Intervals on several machines were not built.** A secured plan makes about 600 triangular solves and 40 factorizations, each followed by a sum over all intervals.
That is 640 round trips, which at 0.5 ms cost 0.3 s. By estimate, they could divide the serial 30% by the interval count, and so save about 1 s for one hour and 2 s for four.
The screenings, which take more CPU time than the run, are spread over the workers already.

# One binding solve per forecast

## The problem

Under [one deadline](one-deadline.md), a forecast with advisory rows ran its required solve, its plan and its whole solve in turn, and the last used nothing of the first.
On `case10192_epigrids` with 2,400 feeders, the required solve took 4.8 s of a warm forecast's 15.8 s, and a cold forecast converged from a cold start twice.

## Continuing from the required solve

The first guess was to start the whole solve from the required one's solution. These are its iterations on that network with 200 feeders and seed 20001, with the count of early screenings.

| Start of the whole solve | 16:50, cold | 16:55 | 17:00, with a trip |
|---|---|---|---|
| The last published result, or cold | 59; 2 | 20 | 15 |
| The required solve's first solution, for master and feeders | 51; 2 | 21 | 21 |
| The same for the master alone | 56; 2 | | |
| Its end, after its N-1 passes, for master and feeders | 16; 1 | 19 | |
| The same for the master alone | 30 and a pricing run of 9; 2 | 18 | 15 |
| The required solve itself | 78; 1 | 46 | 22 |

**It saves nothing in a warm case.** The last result had almost the same terms, so it is as near as the optimum without any. A warm run also needs about 15 iterations from any start.

**A cold case continues from it.** Only the master does, so the feeders need no second copy of an unpublished warm start, and a lost worker changes no number.
A replay without a calibration repeats both solves, and so has the same digest.

It first continued from the required solve's end, with the plan beside that solve's N-1 passes. That hides a slow plan, but the whole solve then corrects its rows again. At 16:45, without a deadline and on three cores:

| Network, with 200 feeders | The whole solve continues from | Iterations of both solves | Core-seconds | Cost with penalties, $/h |
|---|---|---|---|---|
| `case10192_epigrids` | The required solve's end | 67 and 42 | 135 | 1,174,168 |
| | **Its first solution** | 25 and 61 | 114 | 1,174,613 |
| `case13659_pegase` | The required solve's end | 373 and 141 | 977 | 5,346,689 |
| | **Its first solution** | 223 and 220 | 672 | 5,511,572 |

The last costs 3.1% more, in one run, and sheds 40 MW instead of 30. Its cause was not traced; consecutive results of that network [differ by 20%](../measurements/time-breakdown-hard-networks.md).

A required solve that has no time to stop still has the plan beside it, for which the feeders are reduced within its own attempt.

## The direct solve

So one solve is possible only if the whole solve comes first, and no order that puts it first is free for every forecast: one that needs all of its time has none for a plan.

| Option | Outcome |
|---|---|
| The required solve beside the plan, always | Not built. The reduction must still precede it, it ends 1-3 s after the plan, and it takes the plan's cores and interpreter |
| A head start of a fixed part of the deadline, and then the required solve | Not built. Each slow forecast would be solved three times, and those set the p99 |
| **The whole solve first, while evidence shows that the case is easy** | The required solve runs first in every other case, and as soon as the evidence ends |

The evidence is that the last solve reached a solution in a third of this case's time, that the loads have moved by at most 5% since, that no element has tripped or returned, that the plan is ready within a tenth of the time, and that no run fails.
[The manual](../../docs/reference/deadline.md#the-order-of-work) has the rules. The durations only choose the order, and the whole result is the same in each.

The last forecast's duration alone [was no evidence](../bugs/harmless-row-costs-slow-interval.md) after a load step, hence the test of the loads. A solve that is slow but keeps halving its barrier is not stopped,
because its cause, such as a lost site, would slow the required solve as much. N-1 corrections are [the exception](../bugs/direct-solve-after-cut-short-case.md), since that solve has none in a small network, or without carried rows.
The test of the statuses came last. It gives a forecast after a trip its required solve again, about 5 s at full size.

At full size and with seed 20001, the three warm forecasts from 16:50 took 9.0-10.3 s at 33dd783e, against 14.2-17.5 s before, at costs within 0.05%. The required solve had been 4.6-5.0 s of those.

A large network whose last whole solve took over a third of the time still has both. Its required solve took 18 s on both hard networks, and once 59 s, because it had missed the
first quarter and so went on to its N-1 passes. It now stops if the last whole solve would fit into the rest. A larger limit than a third was not adopted: a direct solve that yields after 55 s would leave that required solve
little margin, and a missed interval weighs more than a slow one.

## Suspicious terms

A result that sheds load while terms withhold power is compared with one without them. The required solve had served as a first comparison, and a third solve followed unless it shed as much.

| With seed 20001 | Suspected | Of those, with a third solve |
|---|---|---|
| `case10192_epigrids` with 200 feeders, 18:55-19:40 | 10 of 10 | 3 |
| With 2,400 feeders, 18:40 and 18:45 | 2 of 2 | 2. Without the offers they shed 93 MW instead of 105, and 110 instead of 135 |

The comparison is now one solve without the offers, which ends at its first solution if that sheds as much. So a forecast has at most two solves for it, in any order of the work.

`case19402_goc` always sheds 12 MW, and seems to have had that second solve in every forecast at full size. With 200 feeders, its suspects were batteries that are worth 1,000-3,000 $/MWh within their feeders, at buses with prices of 14-134.
Such a battery now counts only up to its own feeder's shed load.

At full size that network was still suspected, and its comparison ran out of time, so a secured solution with suspected terms is an incumbent. Under `[security]`, [storage is now rarely a suspect](../bugs/dropped-terms-drain-storage.md).
**A forecast with suspected generators still has two solves.** Counting only a battery's unused power lowers the estimate fourfold, but had removed no suspicion at the peak.
Carrying the verdict to the next forecast was not built: it would drop or keep terms untested, and each renewal would still be among the slowest forecasts.

## Checks

| Check | Result |
|---|---|
| `closed_loops`, seeds 2000-2499, before and at bc792c21 | In both, 2 fail or shed, 1 loses an interval and 18 of 280 cost more. Afterwards one plan of seed 2150 did not converge; its cause was not traced |
| The same at 96b3d8a1, with other changes of the solver | 2 fail or shed, none loses an interval or its plan, and 18 of 281 cost more |
| `history_campaign --secure 200 --seed 20011 --part 0` | No violation in six faults |

## The cost

A forecast that looks easy but is not can lose up to a quarter of its time to the plan or to a failed run. One whose direct solve stalls is saved only if its required solve fits into what is left.

# Explaining infeasible cases

An infeasible case must fail within twice a cold solve's time and name every cause, and a feasible one must never be called
infeasible. After the first run fails, the same two-stage method runs with no cost and a penalty on balances and limits. The
machine was shared and loaded, so iteration counts are more reliable than times.

## The first design: least squares, and a violation that settles (until 46b33c5)

The penalty was quadratic with fixed weights. The verdict was that the largest violation changed by under 3% while the barrier
fell tenfold, at an almost stationary point. It named 55 of 55 small grids with one gross defect. Its faults:

| Symptom | Cause |
|---|---|
| A feasible real case was called infeasible | A settled violation is no evidence. The transmission network's barrier terms outweigh one feeder's penalty, so a violation can stay level for decades of the barrier. On a feasible grid it went from 1.39e-4 to 1.33e-4 while the barrier fell ninefold, and to 6e-7 later |
| A limit 1e-4 to 3e-4 beyond reach took 132 or more iterations, or got no verdict | The elastic coupling hides such a violation in the voltage mismatch, which no sign watched. The search then needed barriers of 1e-9 and gradients of 0.3, far from the range that the steps are tuned for |
| Of 20 overloaded feeders, 3 were named and 6 counted | One weight for all feeders, softened for the worst, and a cut at a tenth of the largest violation |
| A gross overload needed a restart with softer limits | A quadratic penalty's multipliers grow with the violation |

An earlier attempt to soften by the *initial* violation failed: a feasible grid of 2,400 feeders starts with violations above 1.

## A Huber penalty and a Farkas certificate (46b33c5)

Without costs, only the product of the barrier and the inverse weight matters. So each feeder, and the master, now resets its
inverse weight every iteration to its violation over a fixed multiplier. That is iteratively reweighted least squares for a Huber
penalty. It needs no new kernel and no restart, and the multipliers stay in one range for violations from 1e-5 to 100.

The verdict is `penalty > 2 (gap + error)`, where the penalty is the sum of violations times multipliers, and the error bounds what
the residuals could remove. It needs no history. Iterations of the search alone, with F for a feasible point:

| Variant | 1e-4 beyond | 3e-4 beyond | Just feasible | Real feeder 0.004 short | Real day, 04:00 |
|---|---|---|---|---|---|
| Multiplier sum 1e6, the ordinary step rules | 22 | 17 | F 16 | 35 | 37 |
| Sum 1e7 | 15 | 12 | F 13 | 30 | 27 |
| 1e6, barrier ratio 0.1 | 15 | 10 | F 14 | 39 | 27 |
| 1e6, no step rejection | 19 | 19 | F 14 | 24 | 28 |
| 1e6, a threshold of 0.03 √barrier, not 1e-4 | 22 | 17 | F 16 | 36 | 24 |
| 1e6, first barrier 1, not 10 | 21 | 18 | F 13 | 45 | 41 |
| Chosen: 3e7 and the next three, no barrier floors; includes refining the list of causes | 17 | 13 | F 11 | 29 | 33 |

- With a smaller feeder multiplier, the real day's surplus was blamed on healthy feeders that it pushed below their minimum. With
  3e7 it is named as a surplus near bus 1728.
- Bounding each limit's multiplier, and not their sum, gave a feeder with 1,000 violated nodes 1,000 times the force. It dragged
  its neighbours, and its residuals hid 10 of 20 causes. With the sum, 12 of 12 draws of 20 feeders were listed exactly.
- With the ordinary floors the barrier stayed high after a gross violation, and 4 of 20 overloads could be told from the barrier's effect.
- Listing the true imbalance reported a Newton residual of 11 Mvar as a cause. Inverse weight times multiplier does not.
- Near a feasible point the costless controls drift, and residuals stayed at 1e-5. The final proximal term cut 33-36 iterations to 20-27.

The search relaxes every device that may move, so rounding and holding cannot cause a verdict. A device that the solver cannot
represent is the exception, and its feeder gets `did not converge`. The certificate is local: it concerns the linearized limits.

## Stopping the first run

A false alarm costs a search and a cold run, never a wrong verdict. Rules were compared on recorded first runs, 31 of which converged:

| Sign | False alarms | Fires 1e-4 to 5e-4 beyond reach |
|---|---|---|
| A violation within 15% over 6 iterations, above 1e-4 (the old rule) | 0 | 1 of 3, at 23 |
| Violation plus voltage mismatch, within 15% over 5 | 1 | At 17-22 |
| The same over 4 | 3 | At 16-21 |
| Either measure within 5% over 4, above 1e-5 (chosen) | 0 | At 16-21 |
| The largest primal residual not halved in 10, 14 or 20 (chosen) iterations | 3, 1, 0 | At 26-31 with 20 |
| A voltage gradient above 3e4 per MVA | 12 | At 17-25 |

A mean multiplier above 100 times the price scale catches transmission defects at iterations 5-12. On the real day the signs fired
in none of 47 intervals from 02:30, 05:30 and 17:30. They can end a run that would converge near 03:00.

## Extreme prices (487c5f4)

The real day with 200 feeders seemed infeasible from 03:15 to 04:35. The search finds feasible points in much of that time. The root
mean square of the scaled prices is 190-820 there, against 23-44 elsewhere, and the trust regions are sized for the latter. A cold
run of 03:30 did not end in 200 iterations. With costs divided by 10 it took 44, and by 100 it took 156. So costs and dual tolerances
are divided by 10 after a run with such prices. 03:15 fell from 76 iterations to 24, 03:20 from 581 to 30, and 03:25 from a failure
after 2,226 to 495. 03:05 rose from 28 to 90.

| `benchmarks.real_day --local --feeders 200 --hours 3-4.75` | Outcome |
|---|---|
| 03:00-03:30, 04:20-04:40 | Published, in 21-98 iterations and once 495 |
| 03:35-04:05 | Infeasible, in 2.9-5.5 s against 7.8 s for the cold solve of 03:00: a surplus of 0.2-3.8 MW near bus 1728, until 03:50 due to ramps |
| 04:10, 04:15 | **Not converged** after 1,444 and 1,815 iterations. Feasible with fractional taps; whether whole ones exist is unknown |

## Result

`benchmarks.infeasible --buses 300 --feeders 60 --seed 202 --processes 3` at 487c5f4, with three alternating runs. Every scenario named
every cause and no bystander. The cold solve takes 13-14 iterations, and its time includes the release check.

| Scenario | Iterations | Times a cold solve: median (range) |
|---|---|---|
| Five gross defects | 11-28 | 0.90-1.15 (0.70-1.48) |
| 20 feeders | 20 | 1.24 (1.22-1.62) |
| A meshed feeder, against no current limits | 13 | **2.12** (1.39-2.27) |
| 1e-4 beyond the threshold, three feeders | 28, 58, 97 | 1.17, 1.89, **3.71** (1.14-4.51) |

The meshed feeder's iterations are dearer with hundreds of monitored current limits. The slow threshold case was not analysed.
Full scale was not run.

## Causes, constants and stalls

These figures are from the 40 scenarios of `benchmarks.infeasible --buses 300 --feeders 60` with seeds 241-244; one of them is in fact feasible.
[False verdicts](false-verdicts.md) have their own entry.

| Change | Effect |
|---|---|
| Each violated feeder minimizes its violation at a free voltage, where the master had guessed from its quadratic model (7dfa865) | One missed cause and one bystander fewer; none is left. Two calls of the level solver, without reweighting, misjudged 7 |
| The opponent in a conflict is chosen by the gradients after the bus's remaining step | One missed conflict fewer |
| The Huber threshold, the initial softness and the final barrier follow from the tolerance; twelve options are deleted (cf669ab) | The same verdicts, in about 5% more iterations of the search |
| Deleting `gross_violation` too (rejected) | 8 more wrong lists or missing verdicts |
| A bus voltage may always move by 0.01 pu (7819f0e) | One more verdict; 607 iterations instead of 688 |
| A restoration after 16 iterations at one barrier (a55d747) | A prototype gave a surplus of about 0.4 MW its verdict, after feeders had cycled for 50 iterations |

## Priced excesses (6584be8)

The search used to drop every limit of a priced feeder. At 2,400 feeders as found (seed 9211, 19:05), it called a branch overload feasible whose prices diverged beyond
10⁶ $/MWh, and each fallback then ran for minutes.

| Option | Outcome |
|---|---|
| A cold run with 0.003 of the costs | Its prices pass 5·10⁶ |
| The search keeps each kind of emergency limit that the feeder meets at 1 pu, and drops the others | Feasible |
| It widens the unmet voltage limits instead | Feasible |
| It widens the unmet current limits too (**chosen**) | Infeasible, after 17 + 36 iterations, with the branch named |
| The signs of infeasibility also end the fallbacks | Rejected: they would end runs whose optimum has such prices |

The penalty was only 1.6 times the gap while one feeder's mismatch held the barrier for 30 iterations. The gap is known and only the error is an estimate,
so the margin of 2 now multiplies the error alone.

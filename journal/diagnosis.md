# Explaining infeasible cases

An infeasible case must fail within twice a cold solve's time and name its cause. After the first attempt fails, the same
two-stage method runs with no cost and with quadratic penalties for balances and limits. The grids below have one defect
of `testbed/infeasible_grids.py` each: small ones have 6-8 feeders and the medium one 200. The machine was shared,
so iteration counts are more reliable than times.

## What was wrong at first

| Symptom | Cause | Change |
|---|---|---|
| A generator shortage was reported as "voltage windows exclude each other" | Least squares spreads a conflict over every constraint that can relieve it | Report the master or the feeders only if its penalty is a tenth of the other's. Windows are exclusive only if both feeders' quadratic models say that a voltage change cures them |
| An `ampacity_scale` of 0.01 ended as "did not converge" after 135 iterations | The penalty is quartic in current, with gradients of 1e7 | Restart with softer limits if a gross violation lasts |
| A feasible case was called infeasible when steps were short | "Unchanged while the barrier falls tenfold" also holds without progress | Also require stationarity within 1% of the penalty's own gradient |
| A 25 MW load on an isolated bus "converged", and two PGLib optima were 1.2e-4 and 1.5e-4 too low | The balances' softness stayed on at the final barrier | The balances are exact well before it |
| `grid check` passed a grid whose diagnosis had not converged, and never tried the limits that it printed | One pass | Widen the dominant kind of limit, and repeat until a solve is feasible |

Failed: softening by the *initial* violation. It solved gross overloads in 5 iterations, but a feasible grid of 2,400 small
feeders starts with violations above 1, and its violation was still 2e-2 after 24 iterations (4e-4 without softening).
Limiting the master's step by the feeders' lengths gained nothing on the medium grid (16 iterations became 23 in one case).
A level tolerance of 30 halves the feeders' steps in the worst small cases but needed 24 iterations where 1,000 needed 18
on the 2,400-feeder grid; the choice is 300.

## Stopping the first attempt

The stall rule alone let the first attempt run for 10-120 iterations. On 28 defective grids:

| Sign | Fired on | At iteration | Largest on 66 feasible grids |
|---|---|---|---|
| One feeder's violation is steady for 6 iterations | 27 | 6-12 for feeder defects, 7-56 for the others | never |
| The mean multiplier exceeds 100 times the price scale | 20 | 5-23, once 93 | 1 |
| The largest price exceeds 5e5 | 7 | 12-16 | 120, but 1e5 in PGLib |
| A feeder's voltage gradient exceeds 1e6 | 13 | 2-18 | 2.8e5 |

`early_stop.py` uses the first two, and a steady imbalance at scarcity prices. It fired on none of the 198 PGLib cases. A
false alarm costs one diagnosis and a slower attempt, never a wrong verdict.

## Result

All 55 small defective grids are reported infeasible, in 11-39 iterations against 12-16 for a cold solve, and in at most 1.9 times its
time. The medium grid took 18-69 against 21. Its voltage defect is the worst: the violation oscillates, so the early stop
can miss it. One of 35 cases with a reduced `ampacity_scale` (a fivefold overload) cycles and ends as "did not converge". On the
feasible 2,400-feeder grid the diagnosis reaches no verdict in 45 iterations, and the ladder continues.

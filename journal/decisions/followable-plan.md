# A plan that the dispatch can follow

**Problem.** With exact forecasts on grids of a few buses, look-ahead lost intervals that it should have saved, and harmed others: independent tests found 17 bugs.
The plan was a second formulation with its own rules, no slack and no margin. The regret of one step against Ipopt had hidden that, because it never closed the loop.

| Part | Chosen | Rejected |
|---|---|---|
| Ramps and starts | The plan calls the binding interval's `compute_reachable_range` from the lowest and the highest earlier output | Its own rule, which differed in four ways |
| Feasibility of a device | One schedule is traced by the binding rules, and the limits are widened around it | A priced slack in every row of a chain, which the elimination and every plan would pay for |
| Feasibility of the network | Priced injections at every bus, in a further run after the others have failed. The next warm start keeps them while they are in use | Always having them: eight more rows per bus and interval. The night's crossing also starts from the failures |
| An interval that cannot be saved | A further run makes its surplus almost free, and idles its batteries | Pricing it like lost load, which emptied a battery and published the price cap for no gain. Ending the horizon there, which leaves no plan if it is the first |
| Margins | In the advisory intervals only, so each case can make up for the last one's error. They are small where the model is exact, and grow with a feeder's change | One fraction of every ramp. It would be too small for a feeder's losses, or too dear without feeders |
| A battery's energy | A bound for what later floors, hard duties and the generators' lack of headroom need | A bound at the planned output, which imposes the plan's error whenever a battery merely sells |
| Acceptance | The terms' marginal values decide whether a harm is suspect. Only shed load and emergency excesses are then compared with a solve without them | Always comparing. The as-found day always has some excess, so every forecast would take two solves |

**The ramp's margin.** In 100 closed loops, a generator with an opportunity cost missed its planned output in the harmful direction by at most 2 kW in 90% of the intervals without feeders, and 6 kW with them.
The largest misses, of megawatts, that were traced came from a plan that shed load to avoid a later surplus, which the binding interval refuses. We first took that for harmless.
[It lost intervals](../bugs/plan-counts-on-refused-shedding.md). The first margin for a feeder's draw [had a sign](../bugs/draw-margin-has-wrong-sign.md), which was wrong too.

## What the closed loops changed

`benchmarks.closed_loops` runs 16 intervals on three buses, with feeders, batteries, taps, starts, outages and five sets of offsets. Seeds below 400 were used in development.

| Finding | Change |
|---|---|
| A setpoint with a flat offer missed its plan by 5% of its ramp, and the next interval had no room | A range's margin is at most the later intervals' room |
| A battery that was short of energy spent it on an overestimated duty | It offers 240 $/MWh. That alone made its setpoint alternate between 0 and 500 kW |
| Loads that follow the voltage draw it down to their limit, at which any present output looks like a duty | Duties use the higher voltage of the last plan. That ended the alternation |
| A battery's swing moved its feeder's voltage and load by more than the margin | Its margin grows with the feeder's losses. A constant 4% made a battery of an almost lossless feeder sell early |

## Results

Stored energy is valued at the last price. At its offer, a loop that ends while a plan spreads its charging would look up to 3% dearer.
Ipopt has exact feeders, held taps, 2% more load and 2% slower ramps. It runs only where look-ahead fails or sheds load. Loops with a later floor or minimum have no cost ratio.

| Unseen loops | b9ffad89, seeds 1000-1099 | 43a15f27, seeds 1000-1499 | fe035ef3, seeds 2000-2499 |
|---|---|---|---|
| Intervals that fail, with look-ahead; without | 13; 51 | 70; 286 | 75; 316 |
| Intervals that shed load, with look-ahead; without | 11; 35 | 48; 213 | 29; 202 |
| Loops that fail or shed where Ipopt does not. The target is none | 3 | 2 | 2 |
| Loops that fail or shed with Ipopt too | 12 | 63 | 55 |
| Loops whose first lost interval is published without look-ahead. The target is none | 0 | 1 | 1 |
| Plans dropped, of which the target is none; intervals with rejected terms | 3; 3 | 0; 21 | 0; 6 |
| Loops that cost over 0.1% more, of those comparable. The target is none | 8 of 63 | 14 of 272 | 18 of 280, of which 14 have uneven offsets |
| Cost ratio: median; highest | 0.9985; 1.005 | 0.9989; 1.026 | 0.9994; 1.094 |
| Highest price of a result that is not degraded, $/MWh | 35,734 | 5,016 | 4,615 |

| Other measurement | Result |
|---|---|
| The margins' cost, on 100 unseen loops, with the first margin for the draw | 0.011% on average and at most 0.18%. Without them, 24 intervals fail and 17 shed load, instead of 20 and 14 |
| `plan_regret`, seed 5302, before the last changes | 4.4e-7, 6.1e-9, 1.2e-8 and 1.0e-7, against 2.6e-7, 3.8e-9, 1.2e-8 and 1.1e-8 without margins |
| Five unseen nights of the real day with 200 feeders, 81101-81105, 21:00 to 06:30, at e22c6767 | All 570 intervals are published with their plans, and none sheds load |
| Eleven intervals from noon with 200 feeders, seed 81106, one run each on a busy machine | The same cost as b9ffad89. A forecast takes 3.9 s instead of 3.3 s, with the power flows for export and curtailment and all other changes since |
| The secure day of `case2000_goc` at 17:30, which sheds over 30 MW, seed 7301 | Both forecasts of one run needed a second binding solve. One dropped its ranges, and the other kept its offers. An earlier rule, which compared all emergency excesses, took three solves in every forecast, and dropped the terms for noise in those |

**Open.** The targets for cost and for lost intervals are missed in the loops above. The traced costs are the duty's margin of 2.5% of a battery's range, and offsets that hide when an event ends.
Of the traced losses, one plan withheld a battery for a later surplus, and one absorbed a surplus by losses that the exact case does not reach.
The misses of seeds 2000-2499 were not traced: 2250, 2418 and 2468 shed or fail, and 2111 and 2373 cost 9% and 7% more.
The secure day was not run at full scale, so the share of its forecasts with a second binding solve is unknown. A crossing still advances per case, not by the elapsed time.

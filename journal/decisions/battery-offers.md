# Batteries' separate offers, and transmission batteries

## Problem

One offer for both directions let a battery with a round trip of 85% cycle on a price change of 3.5%. Two offers make its cost a kink at 0 MW,
where an idle battery then rests. The feeder's kernels had smooth costs and three inequalities per control.

## The kink in a feeder

| Option | Outcome |
|---|---|
| A charging and a discharging DER | Not built: the kVA circle would couple two DERs, which the condensation does not support |
| Two more inequalities per control | Not built: every PV system would pay for them in every step |
| Choose a side, and bound P at 0 | Not built: a change of side is a discontinuity of the reply |
| **The closed-form barrier of `abs(P)`, with one dual estimate** | Chosen. It uses the slot of Q's absent third inequality, so the warm state keeps its size |

`real_day --local --as-found --feeders 100 --seed 6101 --hours 8-9 16.5-18`, with each battery's offers at `c * (1 ± spread)` and `c` uniform in 20-36 $/MWh.
One run each; all 30 forecasts were published.

| Spread | 1e-9 | 0.001 | 0.08 | 0.3 |
|---|---|---|---|---|
| Warm iterations: p50; maximum | 13; 20 | 13; 33 | 13; 27 | 13; 26 |

The last two columns precede the fix below. A rule that stops a step at the kink was planned, and was not needed.

**What failed.** The kink's width is proportional to the barrier, and was floored at 1e-150. A cold start's power flow has a barrier of 0, and there a column
overflowed single precision: spreads of 0.001 and less ended as `did not converge`, while 0.08 and 0.3 passed. The floor is now 1e-14 of the control's range.
`test_cold_start_at_the_kink_converges` failed in 2 of its 16 cases before.

## Transmission batteries

The master already has piecewise-linear costs, so two offers are two segments. The energy narrows the range last, after the ramp limits, since only then are the
carried energy and the interval's length known, and since an empty battery cannot ramp down slowly.

An award's exact limit couples it with P. The first limit assumed the highest output instead, which needed no row, but cut 18 MW to 11.3 MW and made
a feasible requirement `infeasible`. The limit is now a linear row in the vertex of the award's headroom row. It ignores that a charging battery could stop charging.

A plan's terms first replaced a piecewise-linear cost by its slopes at 0 MW. The outer segments now keep their distance from those slopes, in the plan and in the binding case.

Both were compared with linear programs on random two-bus grids. In 60 with reserves, every award was deliverable, the same 9 were infeasible, and the 40 without a plan had the optimal cost within 0.1 $/h if feasible.
In 40 with four cost segments and three intervals, the binding setpoint was within 3 $/h of the optimum.

A feeder's battery holds no reserve: its award would be a fourth boundary value of every feeder, and nothing would show that the feeder can carry it.

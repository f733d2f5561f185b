# Globalizing the two-stage method

## Problem

At 234be93 neither stage could reject a step. Thirteen mechanisms altered the Newton step, seven of them switched at 400
feeders, and costs were scaled by the dearest offer. The [real day](../measurements/real-day.md) took 95-168 iterations and lost whole
hours. f49a5b1 replaced that control layer; [docs/algorithm.md](../../docs/design/algorithm.md) describes the result.

Figures are master iterations, from one run of each chain of forecasts. A solve *fails* here if it exceeds the limit of 120
to 200 iterations. Counts are chaotic: a difference of one failure, or of a tenth in a mean, is noise.

| Development set | Contents |
|---|---|
| PGLib | 20 networks of up to 3,400 buses under six kinds of offers, cold and warm: 240 solves |
| Nonconvex | 35 networks of up to 13,659 buses, at negative offers and with a tenth of the capacity at the cap |
| Hard | The eight worst hours of the real day at 200 feeders, cold and warm: 16 solves |
| Real | Twelve chains over the real day on each of two networks |
| Generated | 40 and 420 feeders under all kinds of offers: 26 solves, later 136 |

## The master

| Option | PGLib: failures; mean cold iterations |
|---|---|
| 234be93 | 29; 55.5 |
| Costs scaled by a merit-order dispatch | 8; 37 |
| Also a second-order correction for the constraints' curvature | 2 |
| The baseline of the next five rows, which keeps every step | 3; 27.5 |
| Monotone merit function, with a growing proximal term | 7; 33.0 |
| Monotone merit function, with backtracking | 17; 43.5 |
| Filter of objective and violation, with a growing proximal term | 27; 44.0 |
| The same filter, with backtracking | 17; 34.5 |
| Funnel on the violation | 62-66 |
| Trust region by added curvature, and rejection only far from the central path (**chosen**) | 0; 24.1 |

The monotone tests were applied to the master's model, before any round. They reject the steps that cross a limit on
purpose, and those steps are why the method needs few iterations.

| Further change | Before | After |
|---|---|---|
| Voltage windows as curvature, not as bounds | Real: 8-10 of 12 fail | 5 of 12. Without any windows, 6 of 25 generated solves fail |
| The barrier is at least `max |Δs Δz|` over 100, or over 30 | Hard: 7 of 16 fail | 2; 0 |
| Rejection after the round, with feeders returning to a checkpoint | Hard: 2 fail | 0. Without the checkpoint: 2 |
| No damping of every voltage that reverses | Hard: 35.6 cold, 27.6 warm | 28.4, 18.1 |
| No soft balances | PGLib: 9 fail, in cycles of the barrier | 0 |
| A cold start when the offers change widely | PGLib: 25.9 warm | 18.4 |
| Feeders also test stationarity before they reply | Generated: 18.6 warm | 15.6 |
| The proximal term of a stationary point, also above the final barrier | Zero offers without secondary costs, 40 feeders: 4 of 4 fail | 23-51 iterations |
| Rounding waits for a small mismatch | Up to 645 iterations in 2,000 generated intervals | One more iteration on the real day |

These gained nothing or did harm:

- A radius that adapts to the error (hard: 3-4 fail), or that shrinks after each iteration without progress (PGLib: 2-8 fail).
- A reference price of a tenth of the lower quartile of the offers. The real noon diverged, hence the floor of 30 $/MWh.
- A barrier floor from the largest dual gain (PGLib: 66 fail), a stiffer power coupling, and a master proximal term that
  grows with the nonlinear error.
- A barrier ratio of 0.1, or 0.05 from a centred iterate. Each saves one or two iterations of easy solves and lengthens hard ones.
- Scaling costs up where prices are almost zero. It helped two of three grids at one factor and none at the next.

## The feeders

| Option | Hard: failures | Generated: failures |
|---|---|---|
| Monotone merit function | 11 of 16 | 6 of 26 |
| Trust region on the controls (**chosen**) | 2 of 16 | 0 of 26 |

A proximal weight per control failed 15 of 32 solves, against 12 with one weight per feeder.

## Each safeguard switched off

Means, cold / warm, on 7f4aa39. The real chains include two infeasible intervals at the limit of 120.

| Without | Real | 420 feeders | Nonconvex: failures of 220 | Kept |
|---|---|---|---|---|
| Nothing | 34.1 / 23.0 | 20.5 / 19.6 | 32 | |
| Step rejection | 33.9 / 25.7 | 23.7 / 21.6, one fails | 29 | Yes |
| The barrier floor from `Δs Δz` | 35.2 / | 19.9 / 17.8, one fails | 56 | Yes |
| The barrier's rise | 40.5 / 23.0 | 24.7 / 18.1 | 45 | Yes |
| The floor from the inertia correction | 34.2 / 22.7 | 25.8 / 22.0, one fails | 26 | Yes |
| The exemption of centred iterates | 38.4 / 29.9 | 26.1 / 20.7 | 25 | Yes |
| The floor from the relative mismatch | 38.5 / 27.0 | 20.3 / 19.8, one fails | 32 | Yes |
| The voltage radius | 34.2 / 22.3 | 21.4 / 20.4 | 30, and six more warm starts lost | Yes |
| The limit on a reversing voltage | 34.1 / 23.0 | 20.5 / 20.6 | 32 | Yes: the worst of 40 feeders rose from 38 to 77 |
| The price radius | 42.5 / 24.9 | 25.4 / 23.1 | 28 | Yes |
| The larger duals of blocking limits | 37.2 / 19.8 | 23.0 / 24.7, one fails | 46 | Yes |
| The power ranges | 40.2 / 22.6 | 24.3 / 19.0 | 32 | Yes |
| Dropping a corrector that shortens the step | 39.0 / 23.9 | 21.8 / 20.5, one fails | 32 | Yes |
| The feeders' control radius | 35.8 / 25.4 | 20.4 / 19.1 | | Yes, narrowly |
| The feeders' proximal floor | 40.1 / 26.7 | 24.9 / 16.6 | | Yes |
| Marginal values that stop short | 36.9 / 24.5 | 22.5 / 26.0, two fail | | Yes |
| The shift toward an inactive limit | 34.8 / 29.2 | 21.2 / 20.9 | | Yes |
| The proximal term of a stationary point | 34.1 / 23.0 | 20.5 / 19.5 | 34 | Yes: needed without secondary costs |
| A margin added to each slack | 34.6 / 22.5 | 20.4 / 21.8 | 26 | No |
| The feeders' reversal rule | 36.0 / 23.3 | 21.1 / 18.2 | | No |
| Halving a feeder's overshoot | 35.7 / 23.0 | 24.8 / 17.4 | | No |
| Feeder steps that only balance | 34.1 / 23.0 | 20.5 / 19.6 | | No |

The last three were also switched off together, and singly without secondary costs, with no measurable loss; 0a82a2c
deleted all four. Gone before that were the exchange of step lengths, the line search, voltage windows as bounds, soft
balances, the damping of oscillating voltages, the master's adaptive proximal term, and every rule that depended on the
number of feeders.

## Cycles across a load's kink

The development sets had too few loads to show this. At full scale, 6 of 18 warm forecasts of generated seed 1501 took
35-285 iterations on 7cf19c9, where 234be93 took 16-28. In each traced case one feeder sat on a load's kink, where its
voltage gradient jumps by 2-3 per MVA. The elastic coupling took the jump for a limit and shifted the feeder's voltage by
3·10⁻⁴ pu, across the kink and back in the next round. The steady mismatch then looked like infeasibility, so the run was
abandoned. The old damping of oscillating voltages had hidden this.

Seven consecutive forecasts at full scale, of which the first is cold, with the signs of infeasibility switched off. A dash
is over 45 iterations.

| Option | Seed 1501 | Seed 1502 |
|---|---|---|
| 0a82a2c | 32 29 14 23 22 16 11 | 19 16 12 16 10 12 15 |
| No shift for a jump below 10 per MVA, with secant curvature | 25 - - - - 40 28 | 21 32 - 20 16 38 23 |
| No shift toward an inactive limit for such a jump | 37 32 15 20 31 14 22 | 18 22 18 15 13 10 18 |
| The same, with secant curvature instead of the limit on a reversing voltage | 37 21 16 12 16 18 11 | 19 18 15 14 15 11 19 |
| No shift toward an inactive limit at all, with secant curvature (**chosen**) | 25 19 16 14 16 18 11 | 20 14 13 14 9 12 15 |

Ignoring small jumps altogether looked right on the development sets, and 8a7dcc0 did so. It is far worse at full scale: the shift
is what lets a feeder come to rest on a convex kink. Do not bisect on that commit. The chosen design deletes two safeguards that
the table above kept, the shift toward an inactive limit and the limit on a reversing voltage.

The secant curvature starts at a barrier of 10⁻⁴. The table was measured with 10⁻⁵, at which a one-feeder test grid with
switched capacitors cycled for 130 iterations; it takes 42.

The master may stop above its tighter stationarity tolerance once the objective has settled. One small random grid stopped
that way at its first iterate at the final barrier, 1.4·10⁻⁶ above Ipopt. The exception now needs three iterations without
progress.

## Results

[Another entry](../measurements/earlier-figures.md#convergence-and-optimality) has the figures, from machines with 8 cores. The last
three solver commits change only runs that stall or have almost flat costs.

| Workload | Commit | Target | Outcome |
|---|---|---|---|
| Real day, 2,400 feeders | 48c9626 | Every feasible interval; warm p50 20, p99 50; cold 80 | p99 is 65. 40,563 tap steps, with eight cold starts |
| Real day, `case2312_goc` | 48c9626 | The same | Met. 654 tap steps |
| Real day, `case2000_goc` | 4b7c5bc | The same; 3,724 tap steps | Two intervals fail, of which one is feasible with fractional taps; p99 is 135; 7,111 tap steps. Seed 31 on 7f4aa39 published 288, with 3,912 |
| The same without secondary costs, in three ranges | 4b7c5bc | Every feasible interval | 281 of 288: three infeasible, and four fail, all from 02:00 to 02:30 |
| Generated | 48c9626 | All; warm p50 25, maximum 80 | All are published. The maximum is 111. At 2,400 feeders, negative offers take 43-74 |
| Generated, without secondary costs | 7a336ff, 4b7c5bc | All | All at 40 and 420 feeders. At 2,400 with zero offers, 4b7c5bc gave no result in eleven minutes |
| PGLib under offers | 48c9626, 7a336ff | Solved whenever Ipopt solves it; warm at most 1.2 times cold | All 1,098 up to 14,000 buses; 33 warm starts exceed 1.2, the worst at 2.7. Four networks of up to 30,000 buses solve at their own, zero and one capped offer. On 4b7c5bc, `case30000_goc` failed once at negative offers, and `case78484_epigrids` had solved its own and zero offers when the run was stopped |
| MATPOWER's cases | 4b7c5bc | The same | 72 were run before the run was stopped, and no failure was solved by Ipopt within 60 s |
| PGLib's baselines | 7a336ff | 198 | 197. 234be93 and 7f4aa39 reached 198 |
| Discrete intervals | 4b7c5bc | None lost | Met |
| A repeated forecast | 48c9626 | 8 iterations, and no move from the third | 9 iterations; with devices 11, and they move until the fifth |
| Infeasible cases | 48c9626 | Every cause, within twice a cold solve | 9 of 10 |
| Against Ipopt | 4b7c5bc | 10⁻⁶, or another local optimum | 95 of 100. The three differences were not traced |

`real_networks --cases case10000_goc`, the open problem of [convergence.md](convergence.md#open), takes 76, 21 and 18
iterations on 48c9626, against 92, 131 and 160.

The remaining bottleneck is nonconvexity at negative prices. The inertia correction adds one multiple of the identity to the
whole Hessian, so a few directions of negative curvature shorten every step, and the cost falls slowly for hundreds of
iterations. A correction per pivot was not tried. Where prices are almost zero, the rules that compare primal residuals with
the barrier are too strict by the ratio of the reference price to the real one, and about half of the steps are rejected.

## Predicted replies

`benchmarks.alternatives.predicted_replies` on 4b7c5bc, at full scale on 8 cores, one run of five warm forecasts: the median is
26 iterations and 6.9 s with predicted replies, and 14 iterations and 6.5 s without. Keeping the guarantee costs this solver
nothing.

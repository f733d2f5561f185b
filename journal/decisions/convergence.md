# Making the two-stage loop converge

Most of these rules were replaced in f49a5b1; see [globalization.md](globalization.md).

## Problem

The prototype's rule (one feeder step per round, the 5th percentile of the feeders' step lengths) had only been run on
30-node surrogates. On real feeders it solved 8 feeders in 23 iterations, and did not solve 200 in 90. Alone, at a fixed
price, a feeder needs 15 Newton steps on average but 30-35 in the tail, and every barrier level waited for a different
feeder.

Test beds, one run per cell: **small**, 128 grids (120 seeded random ones, 7 PowerModelsITD cases, the public feeders);
**500**, 2,500 buses and 500 feeders of 100-500 nodes; **full**, seeds 1 and 702 at full scale. Pairs are master
iterations / factorizations per feeder. Changes were made in the order of the table, so each row includes the rows above.

## What worked

| Change | Before | After |
|---|---|---|
| Feeders solve locally under an elastic coupling centred on their own prediction | 200 feeders: not converged in 90 | at the final barrier in 18 |
| Symmetrize the cost-to-go matrix in the recursion | balance residuals stall at 1e-6 to 1e-4 | 1e-14 |
| Step length from the overshoot of limits, no separate dual length, trust radius on the balance multipliers | full: dual residuals of 1e5, divergence | 500: at the final barrier in 19 |
| Damp the limits' curvature in proportion to the barrier | 500: 3 of 5 forecasts | 5 of 5 |
| Damp it also by a tenth of the feeder's largest violation | small, no recovery: 9 failures | 4 |
| Voltage windows as master bounds | full: mismatch of 0.1-0.8 pu, sustained even at a fixed barrier | under 0.05 and falling |
| Closing proximal term once stationary | full warm 27/33 to 34/42 | 18/25 |
| No step-length exchange at 400 feeders or more | full warm 34/42 (10th percentile) | 30/39, with half the exchanges |
| Marginal values stop where the feeder draws the master's power | seed 702: a congested area cycled by ±10 in price at barrier 1e-2 | 34/48 cold, 17-22 warm |
| Recovery and the ladder | small: 6 failures | 0 |

Reading single feeders' steps found each of these. Sweeps over constants found none.

- **Windows.** One bus hosted 43 feeders. A feeder with nothing to control had its lower voltage limit at 0.9805 pu and
  a true multiplier of 2,300, against a barrier force of 0.02 at a distance of 0.001 pu. Whenever the bus was just
  inside, the master stepped to 0.95. Several feeders then stopped at their own limits, and the master reconciled their
  curvatures of 1e8 with gradients of ±1e5 to ±1e6.
- **Damping.** A step that crosses one node's limit crosses those of its neighbours. Their slacks fell to 1e-8 while
  the violation was 0.007, and the almost parallel rows got huge duals of both signs. Clipping the negative ones left
  the positive ones.
- **Symmetrization.** The first guess was that the noise was inherent, and capping curvature at 5e7 hid it. That cap
  then made duplicate limits trade their multiplier too slowly: 7 small grids stopped at violations of 2e-7 to 2e-6.

## What failed

| Option | Result |
|---|---|
| Barrier weight of limits from 1e-5 to 1e-1 of the feeder's size | 1e-3 was best: 14.9 steps alone, against 17.2 at 1e-5 and 18.8 at 3e-2 |
| Unlimited overshoot | over 10% of feeders cycled |
| No overshoot at all (classical steps) | small: 24.6 iterations and 23 failures, against 16.9 and 6 |
| Resetting slacks to the constraint values, four ways | 14.6-16.7 steps against 14.9 |
| Secant curvature added by the master | small: 15 failures against 20, but nothing beside the step-length exchange |
| Elasticity of the voltage in the reply, in proportion to the mismatch | 8-13 failures against 13; 56 when ten times larger |
| A larger private barrier for a feeder in trouble | each use disturbed its neighbours: full took 62-281 iterations |
| Complementarity as the largest product of any row | duplicate rows held it at 2e-6 for tens of iterations with the objective fixed to nine digits |
| Tighter level tolerance (10-30 times the barrier), or holding the barrier while prices move | the cycles above continued at the larger barrier |
| A constant proximal term in the master | case10000_goc once in 45 iterations, but it made the infeasibility test stop early |
| Soft master balances at every barrier | two PGLib optima wrong by 1.2e-4 and 1.5e-4; now exact below a barrier of 1e-4 |

## The stopping test

Stationarity and the feeders' complementarity were first the largest entry, and are now means. The change was made
while solves were failing to finish, so it needs a reason of its own: one 5 kW load crossing a kink of its model moves
the largest entry by 1e-2 and the objective by under 1e-8, and a full grid has 1.4 million loads. The mean bounds the
first-order gain in the objective, which is what the target of 1e-6 concerns. `benchmarks/optimality.py` checks the
result against Ipopt. All primal tolerances remain largest entries.

With the master's mean at 1e-6 and a final gap of 5e-7, case9241_pegase and case13659_pegase ended 1.5e-6 and 1.9e-6
above Ipopt. With 5e-8 and a gap of 5e-9 they end 9.5e-7 and 4.4e-7 above. A gap of 2e-8 did not converge at full
scale, so the gap grows with the feeder count.

Applied everywhere, 5e-8 did harm. It changed the barrier schedule, so that case4020_goc__api did not converge and one
diagnosis omitted a branch rating. At full scale (seed 201, 05:35), a cycle of 1.4e-7 in the objective held the residual
just above it, so the closing term never started: 143 iterations against 22. It now applies only near the final barrier,
below 400 feeders; larger grids keep 1e-6.

## Two cycles

- A feeder whose slack lagged its limit's value took short steps for tens of iterations. Measuring the room from the
  larger of the two took a warm solve of case9241_pegase from 68 iterations to 16.
- A voltage limit held a load 5e-7 pu above its `vmax`, inside the hysteresis of its model. Its subgradient crossed the
  kink in 20 iterations and was then reset, indefinitely (1 of 128 small grids). The subgradient now has no hysteresis.
  A smallest edge width of 1e-6 to 1e-9 instead of 1e-5 cost 0.6 iterations on average.

## The tail at full scale

With [deferred steps](deferral.md) the remaining cost was a minority of solves with 40-250 iterations. Feeders of 80-300
nodes show the same failures at a fifth of the cost. **Hard** is the nine worst of 54 such grids (420 feeders, 63 warm
forecasts), and **small** is 160 seeded random grids. Figures are mean master iterations; one run each, and a change of
under 2 on hard is noise. A failed solve counts as 60 or 99.

| Change | Evidence | Result |
|---|---|---|
| Put a DER that overshoots back on its limit | Violations of 1-2 times the rating lasted ten iterations, and once looked like infeasibility | Two 400-feeder grids: 22.3 to 18.3, and 22.0 to 21.0 |
| Bound a released feeder's yield by twice the master's step | The master moved 7e-4 pu and a feeder yielded 3e-2, through the limit that it had just left | Hard: 19.3 to 17.6, and no failed cold solve instead of two |
| Damp each feeder bus whose voltage reverses its step | One bus alternated by ±2e-3 pu at the final barrier, with full steps | Hard: 19.1 to 17.1, 90th percentile 26 to 22. Small: worst 266 to 72 |
| Closing weight up to 1e4 instead of 10, and balancing steps inside the round | A steady drift held the balances at 3e-7 for 15 iterations | Hard: 21.1 to 18.2, measured together |
| A margin of 0.1√μ in the master's step length | One window with a slack of 8e-10 cut steps to 0.00 | Two 2,400-feeder grids: about 40 to 36.5, within the noise |
| Recover without cautious steps | The 2.5th percentile of 2,400 feeders' lengths stayed at 0.25 for 25 iterations | The same grids: as many iterations, but deferral stays on |
| Recompute a step that moves a voltage by over 0.04 pu, lower the closing weight gradually, and stall after 20 iterations | On case10000_goc the first warm step moved voltages by 0.1 pu, one nonstationary iterate undid the closing, and recoveries discarded slow progress | Warm: 255-273 iterations, every warm start lost; then 41-66. Measured together |
| A feeder's level tolerance of 300 times the barrier instead of 1e4 | Feeders stopped at residuals that held the master's barrier up | Hard: 18.9 to 17.4. Small: 17.3 to 17.0 |
| A falling cost counts as progress | case13659_pegase at 85% load crawls along a curved valley, with a steady error | Not converged; now 128 iterations |

| Rejected | Result |
|---|---|
| No yield at all when a limit is released | As good on hard, but small: 24.0 against 17.9, with four solves near 200 iterations or above |
| A stiffer voltage coupling (compliance 1e-5), or a wider range without yield | Hard: 39.6, and 30.5-49.7. A softer one (1e-3, 1e-2): 21.2, 30.5 |
| Solving feeders more exactly (largest decrease 1 instead of 2) | Hard: 23.5. Exact replies show sharper kinks |
| Resetting a crossed pair with a fixed dual per slack, as a semismooth method does | 26-56 against 22; releasing bounds faster was worse still |
| Shrinking a feeder's window after it yields | 52 against 39: narrow windows block the master |
| Remembering curvature after a yield; a private continuation in the barrier; raising the barrier with the error | No gain beyond the noise |
| A level tolerance of 300 in the master | Better on one hard grid (36.5 to 31.9), worse on case10000_goc (50 to 61) |
| Extra feeder steps at a warm start | 26-37 against 18 on a cloudy grid |

## Open

Resolved since; see [globalization.md](globalization.md#results).

Where all prices are near zero (case10000_goc) the objective has no curvature, and solves take three to eight times
the usual iterations: 41-66 warm on the seed used above, but 131 and 160 on an unseen one. The proximal terms keep them from diverging; they do not make them fast.

The three disagreements with Ipopt on seeds 3000-3099 are different local optima: feeder voltages differ by 0.02-0.04 pu,
with 4 to 15 loads on the other side of a kink. On seed 3004, five barrier schedules reach the same one.

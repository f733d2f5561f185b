# Nonconvexity: the inertia correction, saddle points and second starts

Figures are master iterations from one run each. Counts are chaotic: a tenth in a mean, or one failure, is noise.

## The inertia correction (20af490)

At negative offers, `δI` was active in most iterations and shortened every step. The set is 20 PGLib networks of up to 3,022 buses
at two kinds of negative offers (seed 542), cold and warm. A solve fails above 150 iterations.

| Added to the Hessian | Failures of 80 | Mean cold; warm |
|---|---|---|
| `δI`, growing eightfold (2ed56e9) | 5 | 61; 42 |
| The negative part of each branch's 3×3 Hessian, by eigenvalues, with `δ` bisected | 5 | 49; 33 |
| The same, and the barrier no longer rises once convexified (as in all rows below) | 2 | 43; 29 |
| A Laplacian in angles and voltages, weighted by each branch's negative curvature | 0 | 39; 26 |
| That with a weight of 1, or 10, instead of 0.1 on the diagonal | 3; 4 | 45; 28, and 47; 31 |
| That with 0.1 on the generators too | 2 | 43; 29 |
| That without the barrier's floor from `δ` | 0 | 38; 22 |
| The Laplacian weighted by the curvature's magnitude | 0 | 38; 24 |
| That without the floor, with 0.001 on the diagonal, the move below, and no rejection below a primal residual of 0.1 (**chosen**) | 0 | 32; 20 |

The closed form beats the eigenvalues, and needs no kernel. A margin of 1.5 instead of 1.3 failed twice. At 2,400 generated feeders,
negative offers now take 26-29 warm iterations (f67f48f, seed 545); 2ed56e9 took 43-74 on other seeds.

## Saddle points (20af490)

Two identical generators at negative offers stopped at −3,051.86 $/h, where 0.01 MW of asymmetry gave −3,159.12. The trace showed `δ > 0` up to
the last iteration. A centered iterate now also moves along its most negative curvature. By itself that changed the set above from 36; 23
(maximum 143) to 35; 20 (52). Doing so at every convexified iterate gave 35; 23. Saddle points [among the feeders' controls](optimality.md#identical-ders-8d46e9e) came later.

## The night with a reactive surplus (c9efa95, fc04121)

At night, an area of `case2000_goc` with 200 feeders (seed 41) has two local minima. In the dear one, prices fall to −7,500 $/MWh.
A cold run with a tenth of the costs stays longer near the analytic center and finds the other: at 01:30, 331,386 $/h instead of 383,685.
Eight cold starts from 01:30 to 04:50 now end there, in 50-64 iterations in all.

| Trigger of the second start | Outcome |
|---|---|
| Any newly extreme prices | PGLib's mean cold solve rose from 21.7 to 24.1, for nothing |
| Each doubling of the negative prices' size | A chain near a threshold paid for it repeatedly |
| Negative prices above the reference price plus twice the warm start's (**chosen**) | PGLib: 20.6 |

- We applied the voltage radius at every barrier in f67f48f, because no development set showed a difference. Seven of those eight starts then
  exceeded 130 iterations, since no run reached the center. A slower barrier cured one, and a hundredth of the costs all, at 63-94.
  fc04121 restored the exemption.
- **A chain from midnight is not cured.** At midnight the minimum that later becomes dear is the cheaper one, by 0.9% with fixed feeder draws. From then on,
  starts at barriers of 10 to 1,000 all find one optimum within the ramp limits. Both on f67f48f and after it, the chain loses four intervals from 02:00. They
  exceed 400 iterations, or are called infeasible because of the ramp limits. Leaving that minimum needs foresight over several intervals.
  [A later check](false-verdicts.md) found the other minimum's cause, and replaced this second start.

## False signs of infeasibility (20af490, f67f48f)

In the traced solves at zero prices, every false sign came from the rule that the primal residual must halve in 20 iterations. It is deleted.
At 24,000 feeders, a converging warm run was abandoned after four iterations; probably one of its 48,000 violations was steady by chance.
A steady violation must now be a tenth of the largest, and ten forecasts then ran without a diagnosis.

# Results that were not minima

The optimality benchmarks missed 2 of 50 and 7 of 100 grids, and two settings that saved iterations broke the test of rounding against
enumeration. We had blamed local minima and the trials. Figures are single runs.

## False convergence at a pinned voltage (163dbf3, 06dbffb)

One "rounding miss" had the enumerated positions and still cost 0.26 $/h more. Its PV system was at its largest Q instead of its smallest, and the binding
voltage limit had a price of 67 instead of 2.9. The stopping test divides a bus's stationarity residual by its feeders' curvature, which reaches 10¹¹
where a limit pins the voltage. That assumes that the limit stays active, but removing the residual would have released the DER.

| Further test | Wrong, of 101 one-feeder solves | Warm mean: real day, 200 feeders; as found, 100 |
|---|---|---|
| None | 18 | 11.0; 14.3 |
| The residual within 1% of the reply's gradient | Not run | As found, 1.0 more in 10 other intervals, against 0.4 for the next row |
| Within 1% of the *iterate's* gradient, without the remaining Newton step, which is a rounding error times that curvature | 0 | 11.1; 16.6 |
| **Within 0.1%, and per MVA of the feeders' size** | 0 | 11.2; 16.8 |

Half of the as-found rise is one cycle of 49 iterations that the old test had ended by mistake. Six warm intervals at 2,400 feeders of the real day did not change.
The last row keeps the documented accuracy of shadow prices: the third left a small feeder's price 1% off, depending on the first barrier.

The other misses came from rounding at an iterate of that cycle, with a mean stationarity residual of 0.08. Waiting for 0.003 cut them from 22 to 5 of 61 at a
`limit_weight` of 0.01, and from 6 to 3 at 0.001. The coupling of 91eebd3 then removed the cycle itself: those 101 solves take 11 iterations instead of 36.

## Another minimum, or none (cb2bc95, 70ba2bb)

Where Ipopt's cold start differs or fails, the benchmarks now start it at the published result, with a barrier of 10⁻⁵.

| Loads' edges in that solve | Outcome |
|---|---|
| Smoothed over 10⁻⁵ pu | Ipopt cycles on seeds 78 and 99, as it does from a cold start |
| **Each load confined to one side; those on an edge solved once below it and once above** | It converges in 19-35 iterations, and nothing is approximated |

| Former miss | Finding |
|---|---|
| Seeds 3, 7, 37, 43, 67, 78, 99 | Local minima: Ipopt stays within 6·10⁻⁹ of our cost |
| Degraded seeds 311, 331, 205 | No minima: Ipopt gains 0.1-0.5%. The solve had kept a band whose excess was up to 30% above its range |

Without that hysteresis all three match within 10⁻⁸, so `band_hysteresis` is now 1. Before 91eebd3, that had a cost:

| As-found day | Warm mean at 1.3 | At 1 | Change of the objective, $/h |
|---|---|---|---|
| 100 feeders, 59 intervals | 16.9 | 16.4 | −0.1 |
| 2,400 feeders, 18 intervals from 07:00 | 21.6 | 22.9 | −15 |
| 2,400 feeders, 8 intervals from 11:00 | 23.4 | 27.3 | −8 |

| Unseen seeds, with the solver of about c0ad8d8 | Ipopt's minimum | Another local minimum | A local minimum; Ipopt's cold start fails |
|---|---|---|---|
| `degraded_optimality --first-seed 7300` | 50, within 7.6·10⁻⁶ | 0 | 0 |
| `optimality --first-seed 7100`, in parts | 93 | 4, all dearer, by up to 4.1·10⁻⁵ | 3 |

Four of the large grids first failed in the local solve, and were repeated after 391d02f. A load just above its `vminpu` had been confined below it, against a voltage limit.

Ipopt treats a group of limits that holds as constraints. The benchmark therefore does not test whether exceeding one would be cheaper, which the
solver deliberately forgoes up to eight times its price.

## Identical DERs (8d46e9e)

At a negative price, with the total Q constrained, two identical DERs stopped at equal setpoints and −361.19 $/h. Opposite ones give −363.34, and
a difference of 10⁻⁶ in one line's length was enough to find them. The DERs can also be in two feeders of one bus. A feeder convexifies its reply, so the
master sees no negative curvature, and a feeder alone cannot tell whether the master's constraints remove its own. We therefore built no search.

| Spread of the DERs' barrier weights | Stops at equal setpoints, of 96 cold and warm solves | Mean iterations |
|---|---|---|
| None | 60 | 63 |
| 0.1% | 0 | 57 |
| **1%** | 0 | 50 |
| 10% | 0 | 54 |

The weights, unlike a perturbed start, act along the whole central path. This makes a saddle point improbable, and is no second-order test.

## Moves against holding

After each solve with 200 feeders, we also solved with every device held.

| Day | Warm intervals with moves | Holding was cheaper | By at most |
|---|---|---|---|
| Real, seed 52, 12:30-15:45 | 23 | 23 | 5.4 $/h, or 2.4·10⁻⁵ |
| As found, seed 6113, 04:10-06:35 | 29 | 3 | 3.5 $/h; elsewhere it was up to 3,600 dearer |

The loss is about the cost of the operations. The relaxation underprices steps, so bus voltages and taps creep together toward lower losses. A step is paid once
and saves in every later interval, so we compared whole chains, operations included.

| Real day, those 40 intervals | Mean cost, $/h | Warm mean |
|---|---|---|
| **Compare only where one feeder's loss is significant** | 234,174 | 14.8 |
| Compare whenever a feeder may lose (`holding_tolerance = 0`) | 234,182 | 27.7 |
| A feeder holds if that is cheaper within 0.001 pu of the relaxed bus voltage | 234,175 | 15.2 |
| Within 0.003 pu | 234,179 | 14.0 |
| Within 0.01 pu | 234,184 | 14.2 |

From 05:00 to 08:55, the first two rows gave 298,541 and 298,544 $/h, in 11.7 and 22.2 iterations. So the stricter rule doubles the iterations and raises the
day's cost, and it stays off. The last three rows also risk a failed run, where two feeders of a bus need opposite voltages; they were not kept.

## A capacitor's gain hid a tap's loss

The example of [the rounding entry](rounding.md#moves-that-cost-more-than-holding) had regressed to 3,215.26 $/h, against 3,215.10 by enumeration. Its moves together
beat holding, so nothing was compared. A feeder that moves both kinds of device now also bounds holding its taps alone. That lowered 10 of 16 variants of the
example, by up to 4.7 $/h. It changed no cost on 70 other one-feeder grids, and no iteration count in 40 intervals as found.

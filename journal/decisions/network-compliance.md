# Coupling a feeder's voltage by the network's compliance

**Problem.** At the evening peak of the as-found day with 2,400 feeders, warm solves took 27-157 iterations, and one interval was lost.
Earlier sweeps of single options had changed nothing beyond noise.

**Method.** Every command of a solve was recorded, and the feeders with the largest residuals were replayed one Newton step at a time.
Almost all were the small IEEE and European LV models. So the test grid keeps those at their full count, with an eighth of the others, on the
same 10,192-bus network (1,203 feeders, seed 502). It has the same tail at an eighth of the cost. Figures are warm iterations from 18:40, in
single chains of 8-20 intervals. Two chains of one rule differ by about 20%, and a solve was stopped at 60-100.

## Causes

| Trace | Cause |
|---|---|
| A feeder ended 6·10⁻⁵ pu from its requested voltage, with a gradient of 50,000 against a cap of 10,000 | The voltage's shift was computed for the master's marginal values, which were then changed. At a limit near the source, Q follows V at 10,000 Mvar/pu, so the two interact strongly |
| A feeder stopped 9·10⁻⁵ pu short, at a kink from −38 to −70, and reported a curvature of 10¹⁰. The master took it for a limit, and raised the reactive price from 1.8 to 18 | The penalty, 4·10⁴, was far below the network's curvature at that bus |
| At another bus the voltage alternated by 10⁻⁴ pu across a kink from −5.4 to −2.4, until a restoration | There the penalty exceeded the network's curvature, so the feeder could not stop on the kink |
| The secant curvature for such cycles reached 10¹², and held voltages that a neighbour's mismatch had to move | It took every reversal for a kink, also one caused by prices |
| Three neighbouring loads left and rejoined their edges in a cycle of five steps, at a residual of 10⁻⁶ | A load that left its edge lost its curvature at once |
| The restoration after such a stall took 30 iterations | It rounded the devices again at a barrier of 10⁻⁷ |
| Feeders kept residuals of 10⁻² for ten iterations | With the final proximal term they took no steps of their own |

The second and third rows ask for opposite changes of one constant, which is why no sweep helped.

## Options

| Option | Mean; maximum |
|---|---|
| 9294ff6 | 27.9; 47 |
| 60 local steps; a feeder that raises its own barrier when blocked | 37.6; 68, and 44.0; over 100 |
| An elastic first step | 34.4; 59 |
| A barrier that falls more slowly; a larger one for the start and for rounding | 34.8; 86, and 33.4; over 70 |
| A cap on the master's curvature, by the mismatch | 67-83. The feeders still extrapolated with the true curvature |
| The same as a consistent spring in series (stabilized SQP) | 33-54; over 80 |
| A trust region for each bus's reactive price | 26-48; over 70 |
| No late proximal term, alone; with fading curvature at load edges | 34.5; 86, and 25.6; 43 |
| That, with both couplings solved together | 23-29; 55-77. Feeders that ended a round unsolved fell from 0.4-1.2 to 0.0-0.3 |
| That, without the secant curvature | 29.0; over 80. The median fell to 18.5, but cycles remained |
| That, with a softer penalty within the step | 17.8; 26 in the first chain, which was luck: 21-33 in six more, and 85 at full scale |
| The network's compliance, with a gradient that is free between zero and the prediction, as before | 31.8; over 60 |
| The same, free between the previous gradient and the prediction | 16.2; 24 |
| **The network's compliance alone** (91eebd3) | **15.2; 25** |
| Three times that compliance | 17.8; 29 |

The last three rows omit 18:40, whose stored warm start had become invalid.

With the exact compliance, a feeder's local problem is the whole problem with everything else linearized. One kink is then resolved in
one round. A free range for the gradient undoes that. The cap on the gradient stays, because feeders that cross limits together each
see the others as rigid: without it the mean was 20.4 against 18.4.

The diagonal of the inverse costs one backward pass over the factors. The full 3×3 block, with the prices, was not tried: batteries with one
offer switch together, which no single feeder's block shows.

| `benchmarks.ablation --seeds 511 512`, cold and warm | Mean before | Mean with the prototype |
|---|---|---|
| Generated, 120 feeders | 11.6 | 10.7 |
| Real day, 200 | 14.9 | 13.5 |
| As-found day, 100 and 200 | 22.5 | 18.3 |
| Infeasible | 28.8 | 28.1 |

The prototype had no late proximal term, and one solve without secondary costs then exceeded 150 iterations, so that term stays.
A `limit_weight` of 0.01, which had helped before, no longer did (18.4 against 18.1).

## The lost interval

It was not a failure to converge. The chain had started at 18:00 with half-full batteries, which were empty at the peak. One transmission
branch could then be kept within its rating only by driving dozens of feeders far beyond their emergency limits, at bus prices of 10⁷ $/MWh.
The diagnosis ignored all feeder limits, so it called the case feasible, and every fallback ran. It now [keeps the emergency limits](diagnosis.md).

Solves remain slow just before that edge: 53 iterations at 37,000 $/MWh. Dividing the costs by 100 or 1,000 instead of 10 made a solve at
14,000 $/MWh worse, from 19 iterations to over 60.

## At the edge of the transmission network

One chain of that day ran from midnight to 20:35, shortly after 91eebd3. Up to 18:50 its warm solves took 10-53 iterations. From 18:55 to 20:10, the same branch
kept the largest price at 13,000-89,000 $/MWh. Thirteen of those 16 intervals took 28-174 iterations, and three were stopped at 200. The traces showed four more causes.

| Cause | Change |
|---|---|
| A curvature of 7·10¹² turned a rounding error of 5·10⁻¹⁵ pu into a gradient error above the tolerance, so a converged run stalled | The stopping test subtracts that floor (c42039d) |
| At extreme prices, the offset of a reply's anchor looked like an excess response, and held the marginal values of a feeder that could not respond | The coupling includes the offset and a least slope |
| The late proximal term still denied feeders their own steps | Only the larger weights of a stationary run do |
| Negative prices behind the congested branch led to second starts of 60-66 iterations, one of three with a gain | None while the positive prices are larger |

The last three together left the means of 400 small solves within 6%; they were not measured singly. What remains is the concave cost of an excess.
Prices climb until one feeder gives up a limit, fall, and climb again until the next does, at a few iterations for each.

The remedy is probably a price for a transmission overload, as markets have. The branch misses its rating by little, and that price would end
the regime. It was not built, because results promise never to exceed a transmission limit.

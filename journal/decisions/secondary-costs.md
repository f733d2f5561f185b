# Secondary costs

## The problem

At 234be93, reactive power and the choice between equal offers were free. With all generators at 0 $/MWh, an identical
forecast moved a DER by up to 1,170 kW in every interval, and 420 feeders took 122 warm iterations on average. A tap step
was free too. The targets were a unique optimum, setpoints that settle by the third identical forecast, a fifth of the
tap steps, and an objective at most 1e-4 higher.

All figures are single runs on a busy machine. Unless stated, they predate the step acceptance of f49a5b1.

## A movement cost alone cannot settle

With a weight `q` on the squared move and a curvature `h` of its own, a control closes the fraction `h / (h + q)` of its
distance from the optimum in each interval. Between linear offers `h` is zero, and it drifts until it reaches a bound.

| Option | Why not |
|---|---|
| Absolute value of the move | Settles exactly, but adds two inequalities per control, with the kink at the warm start. Not built |
| Keep the origin if the forecast's bytes repeat | Does nothing for an almost identical forecast. Not built |
| A weight that grows as the forecast's change shrinks | Distorts prices, and misses any change that its measure omits. Not built |
| **Curvature about a fixed reference, and a small movement cost** | Chosen in 4f03fe1. It also works without a previous result |

The ratio of the two weights, on 2,000 buses and 420 feeders. Eight forecasts, then the last one twice more:

| Ratio | Warm iterations, mean | Largest relative move at the second submission | At the third |
|---|---|---|---|
| 0 | 11.7 | 2e-3 | 3e-4 |
| **0.01** | 11.9 | 7e-3 | 6e-5 |
| 0.1 | 11.4 | 6e-2 | 5e-3 |
| 1 | 11.4 | 2e-1 | 8e-2 |
| 10 | 10.9 | 2e-1 | 9e-2 |

So the fixed reference does the work, and **the movement term has no measurable benefit at a ratio that settles**. It
costs 60 ms of the leader's time, 0.2 core-seconds on workers and 3 MB per result at 180,000 DERs. Removing it is an option.

No voltage term was built: the generators' P and Q determine the voltages, which settled without one.

## The weights

The rise of the mean objective with one term at a time: six forecasts of the same size of grid (254,717 $/h), and four
midday intervals of the 200-feeder real day with devices fixed (172,292 $/h, where 1 $/h is noise).

| Term, marginal cost at full size | Generated, $/h | Real day, $/h |
|---|---|---|
| Generator P, 0.05 | 0.02 | -1.2 |
| Generator Q, 0.1 | 22.7 | 13.3 |
| DER P, 0.2 | 0.03 | -0.9 |
| DER Q, 1; 0.3 | 4.1; 0.6 | 2.1; -0.5 |

Active power is almost free to regularize, and is limited by its effect on prices instead. The generators' Q is the
expensive term, which was not expected; it was lowered to 0.03. With the four first weights together, the zero-price
grid took 14 warm iterations instead of 122. Its small objective rose by 3e-4, which is 3.4 $/h. At full scale (seed 702, one
cold forecast, 3de58aa) the final weights raise the objective by 4.7e-5, and take 18 iterations instead of 67.

## The cost of a step

288 intervals of a real day with 50 feeders and 152 devices (seed 3, load floor 0.15), with the search of 5aa1dbb:

| $/h per step and MVA | Tap steps | Mean objective above the first row, $/h |
|---|---|---|
| 0 | 5,500 | 0 |
| 0.01 | 2,560 | 3 |
| 0.025 | 1,786 | 13 |
| **0.05** | 1,007 | 40 |
| 0.1 | 414 | 77 |

**The two targets exclude each other.** The loss is per feeder, so extrapolated to 200 feeders 0.05 costs about 160 $/h, or 4e-4 of the
objective, and the 0.01 to 0.02 that would stay within 1e-4 takes over 7,000 steps. The default meets the target for steps;
`secondary_cost_scale = 0.2` selects the other end. With 3de58aa, the 200-feeder day (seed 7, load floor 0.1) takes 3,608
steps, against the 18,623 of 234be93 on the prototype of that workload.

A guess that the steps were chatter at a limit was wrong. Requiring 0.004 to 0.015 pu of margin after a move saved no
more steps than a higher cost with the same loss. Taps follow their bus's voltage, which moves by 10 to 15 steps in a
day, and reverse where the price turns negative.

## The rise of the objective

| Workload | Rise of `objective` |
|---|---|
| Generated, devices fixed: 8 to 2,400 feeders (`python -m benchmarks.discrete objective`) | 2·10⁻⁵ to 8·10⁻⁵ |
| A real day with 50 feeders and optimized devices, from the cost of steps alone | 40 $/h, or 10⁻⁴; it grows with the count of feeders |

The second is the price of making a fifth as many tap steps. A scale of 0.2 reduces it to 3 $/h, at 2.5 times the steps.
Where offers of zero leave a tiny objective, the relative rise is larger.

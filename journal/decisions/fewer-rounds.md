# Fewer rounds, and a second ablation

## Problem

The objective settled several iterations before the largest mismatch. Traces of each feeder's residuals showed six causes:

1. A few feeders' mismatch of 10⁻⁴ rejected the step of all. Lengths of 0.09 then left it in place for three iterations and nine rounds.
2. Without those rejections, a bus voltage overshot a feeder's limit by 0.02 pu in every third iteration, at a barrier of 3·10⁻⁷.
3. The final proximal term started although the run was about to converge. It raised the dual residual, and took four iterations to decay.
4. The duals that unblock a step, raised up to 30,000-fold, stayed in the iterate if that step was short.
5. The relaxed problem was solved to a barrier of 10⁻⁵, only to restart at 3·10⁻⁴ after rounding.
6. A kink's secant over a tiny step froze a voltage for twenty iterations.

f67f48f addresses the first five, and 7c916eb completes the sixth.

## Method

Figures are mean warm iterations from one run of each chain. A difference of a tenth is noise. Solves were stopped at 100 and count as that.

| Set | Contents |
|---|---|
| Flat | 420 generated and 200 real feeders without secondary costs: 26 solves |
| Found | The as-found day at 100 and 300 feeders: 35 |
| Real | The real day at 500 feeders on `case4020_goc`: 30, or 48 in the first sweep |
| Hard | The worst hours of the real day at 200 feeders on two networks: 48 |
| Generated | 420 feeders under six kinds of offers: 25 |

## Each change undone

The base is f67f48f before three last changes: the delay of the final proximal term, its smaller late weight, and the radius's growth.

| Variant | Flat | Found | Real | Hard | Generated |
|---|---|---|---|---|---|
| Base | 34.0 | 23.2 | 11.8 | 14.4 | 14.5 |
| Barrier ratio 0.2, not 0.1 | 38.2 | 22.8 | 12.1 | 17.0 | 16.0 |
| Feeders' proximal floor `3√μ`, not `10√μ` | 34.0 | 23.1 | 15.6 | 15.8 | 16.1 |
| Raised duals survive a short step | 33.1 | 26.2 | 12.8 | 13.4 | 14.8 |
| No discount of primal residuals at zero prices | 41.9 | 22.1 | 12.1 | 14.2 | 14.2 |
| No late control of the proximal term | 40.4 | 22.8 | 11.8 | 15.0 | 14.4 |
| That control up to a weight of 0.1, not 1 (**chosen**) | 28.2 | 22.2 | 11.8 | 13.6 | 14.5 |

These were measured from earlier bases:

| Change | Own gain |
|---|---|
| Rounding at 3·10⁻⁴, without waiting for a mismatch of 10⁻⁴ | Real 15.2 to 13.0, Hard 19.4 to 14.1. It costs 7 $/h on Real, and 13 of 779,000 $/h after six intervals at full scale with the other changes |
| A radius of `3√μ` at feeders' buses | Real 13.8 to 13.0; Generated's maximum 80 to 26. At full scale and zero prices it crawled for 30-58 iterations; growing it with the last step gave 11-22 |
| Five local steps, not ten | Flat 81 to 63, Generated 21.9 to 15.9. Thirty or two are worse overall |
| The final proximal term only in a slow run | 2,400 generated feeders: 14.8 to 12.2 |
| A kink's secant over the longer of two steps | Within the noise on the sets. On 200 one-dimensional kinks, 94% instead of 85% converge in 30 steps. A fourfold decay gave 76% |
| Rounding again in a restoration (7c916eb) | One as-found cold solve at full scale: 166 to 57. Fifteen local steps there gave 173, and a quarter of the overshoot 82 |

## What did not work

| Attempt | Outcome |
|---|---|
| A radius per bus that shrinks when a feeder stops short | Hard 14.1 to 18.0, against `3√μ` |
| Restarting at 10⁻⁴ or 3·10⁻⁵ after rounding | Real 13.0 to 12.6 and 14.8; Hard 14.1 to 17 |
| A barrier ratio of 0.05 below 3·10⁻⁵ | Hard 14.1 to 17.4 |
| Ten or a hundred times tighter tolerances in the feeders | No consistent gain |
| A ten times stiffer or softer voltage coupling | Real 13.0 to 21.6 and 19.0 |
| One rule for the proximal term, from the residuals over their tolerances | Flat: 3-8 of 26 fail, against 1 |
| A final barrier based on the load's value where the objective is near zero | Flat 36.8 to 34.0. Dropped, because it loosens the gap |

## Safeguards switched off

| Without | Outcome | Kept |
|---|---|---|
| The feeders' power ranges | No set worse; 2,400 generated feeders 13.5 to 12.2 | No |
| The cap on a price step | No difference | No |
| The kink rule's stall count and step ratio, and the master's larger proximal weight | No difference | No |
| The price radius | No difference on the sets. As found at full scale: 173 and 164, against 31 and 21 | Yes |
| The voltage radius's exemption at large barriers | No difference on the sets, but [the night fails](nonconvexity.md) | Yes |
| The barrier's floors from the mismatch | No difference, but for Generated 14.2 to 16.6 | Yes |
| The barrier's floor from `Δs Δz` | Generated, cold: 21 to 33 | Yes |
| The barrier's rise | No difference; not tested at full scale | Yes |
| Step rejection | Flat: three fail, against one | Yes |
| The larger duals of blocking limits | Found 23.9 to 27.9, Hard 14.5 to 17.9 | Yes |
| Kink curvature | Real and Hard gain one iteration; one more solve each of Flat and Found fails | Yes |
| Marginal values that stop short | Generated 16.2 to 27.5 | Yes |
| The feeders' control radius | Found, cold: 35 to 43 | Yes |
| Multiplier clipping, the gradient's cap and the barrier's damping, together | Hard 14.5 to 19.9 | Yes |

Twice, a safeguard that no small set needed mattered elsewhere. Test a deletion at full scale, as found, and at night.

## Results at 2,400 feeders

On seeds 71, 72 and 545, which were first used to check these changes. The radius's growth was added after a trace of seed 71.

| Workload | d98dceb, the parent | f67f48f |
|---|---|---|
| Generated, six warm forecasts: iterations; rounds | 15.8; 17.0 | 11.7; 12.7 |
| Real day, ten hard warm intervals | 19.6; 22.8 | 17.3; 19.3 |
| Real day, 184 warm intervals up to 16:00 | Not run | 13.3; 15.3. The maximum is 29 |
| As found, five warm intervals at the line outage | 21-375 | 19-34 |
| As found, three at the generator trip | 27-200 | 32-50 |
| As found, five from 13:25 | 20-32 | 24-40 |
| Zero or negative offers without secondary costs, six solves | Not run | 68-198, all verified |

Ten forecasts at 24,000 feeders, shortly before f67f48f, took 22 iterations cold and 18-41 warm, with a median of 29. The first four steps
there are short, and the barrier rises eightfold before it falls. No change halved the rounds: about nine are the barrier's own descent.

Two tails remain. On 76b5768, the as-found chain at the generator trip took 107 iterations cold, and 154 in one warm interval. On generated
seed 545, the diagnosis of `exclusive_windows` cycles at a barrier of 3·10⁻⁹, and the case ends as `did not converge`.

# A feeder sheds its own load, and a short bus bounds its excesses

**Problem.** [Seven inputs](emergency-limits-as-constraints.md#what-the-price-broke) broke the price of an unavoidable excess in both directions, and a feeder of 50 kW at its limit could shed 50 MW at its bus.

## The shed fraction

| Option | Outcome |
|---|---|
| A priced variable of the master | Not built. It adds a row and a column to every reply, and a feeder at a hard limit would depend on the master's step to become feasible |
| A sixth sensitivity column | Not built. The sweep up has two spare SIMD lanes, both in use, so every feeder would pay |
| **A control of the feeder, with a second pair of sweeps** | Chosen. The first pair borrows the barrier's lane. A fixed fraction costs three multiplications per load, and the master is unchanged |

The fraction, cost and prices match Ipopt's on the nine fixture feeders. The cost is not convex in the fraction and the bus voltage: with a free bus voltage, two of them ended 0.2% and 4% above Ipopt's cost, at another voltage.

What failed on the way:

| Attempt | Outcome |
|---|---|
| The feeder's voltage window, as for any control | At constant prices the fraction responds to the voltage without bound, so the window was 10⁻⁴ pu, and a run took 315 iterations. A partly shed feeder now has no window: 13 |
| A barrier weight of 100 times the load, against the fraction's jumps between 0 and 1 | 25 of 60 seeds broke a rule instead of 18, most by missing the complementarity tolerance |
| Shedding wherever it is worth its price | A first voltage excess costs twice the load that causes it, and a first emergency excess 20 times. 9 of 60 grids with ample generation shed up to 45 MW |
| The whole discount on the excesses of every feeder that may shed | A trip on the as-found day had 49,409 violations instead of 6,544, for 0.3% less shed load. The discount now applies only where the bus's prices and hard limits cannot pay for the shed load: 3,070 |
| A warm start for the stage `without_shedding` | It stalled at the price of a first emergency excess. It is cold now, unless the solve was warm: at full scale, a cold one took 79 iterations |
| Relying on that stage to undo shedding for a first emergency excess | It failed on one of 60 further grids, which shed 23 MW. A run that may shed load now starts that price at the discount of the normal limits |
| Counting the bus's price as a reason to shed at a bus that is not short | The feeder's own excess had set that price, and 12.6 MW were shed. Such a feeder now has the discount too |

## Telling a shortage from a voltage drop

A feeder cannot. In both, its bus's price is its own excess's gradient times a slope of the network, and the bus voltage does not yield. That is why no price and no threshold on the bus's price worked.

| Option | Outcome |
|---|---|
| Hard bounds at 1 pu, with the feeder's shedding as their cap | Rejected on paper: four of the seven inputs have a bus below 1 pu without any shortage |
| The previous interval's bus voltage as the reference | Rejected: a cold solve would differ |
| A reference solve without the shortage | Rejected: a further run in each short interval |
| **The master splits each price, and estimates the voltage from the network's headroom** | Chosen. One sparse solve, and only if a price is above every offer |

A sweep then found congestion that bought the excess of a feeder upstream of it, at an ordinary price: from 0.875 to 0.794 pu. The neighbours of a short bus now count as short.
With only the buses' limits in the headroom, that feeder then shed 2.4 MW to match a bus voltage that a neighbour's limit excluded, so the feeders' windows count too.

This deletes the raised price of a run that may shed load, the threshold of 500 $/MWh, and the diagnosis's own reference voltage.

Two expected failures contradicted the others, and were restated. One demanded `infeasible` for a voltage drop to 0.96 pu, and another a result for one to 0.953 pu. One demanded a bus voltage of 1 pu under `[shortage]`, which sheds 2 MW for a feeder of 50 kW; it now bounds the feeder's own voltage.

Two further causes were found. The comparison with holding all devices undid the taps that limited a lateral's excess. The standalone solve of a feeder of 50 kW did not converge, because its duals, which are per MVA, could not grow fast enough.

Standalone solves shared the scratch memory of the command that started them. Every product path restored it, but any new caller could corrupt it, so they have their own buffer.

## An independent test

| Find | Cause | Change |
|---|---|---|
| Cold solves with ample generation were `infeasible`, or shed load | A failed run's transient prices proposed a supply voltage that the network cannot give | A verdict rests only on supply voltages from a converged iterate, or on those that a feasible point has reached. A converged run corrects a proposal |
| A reactive shortage deepened an excess, and the release check refused the result | Only prices of P counted | The lowest price of Q at the generators counts too |
| 7.4 MW were shed beside a spare unit at 400 $/MWh | Ten times the marginal offer counted as a shortage | Only a price above every offer does. Below that, the stage `excesses_bounded` tries the bounds |
| A verdict stated 0.5 of 5.7 MW | The diagnosis let a small feeder take the deficit | Every feeder's violation has the slope of one of 50 MVA. A certain deficit is searched again with the bounds |
| A feeder of 20 MW fell from 0.916 to 0.874 pu | A neighbour of 100 kW with an overvoltage limited the supply voltage to 1 pu | The larger load decides |
| 1.7 MW were shed for a deficit of 1 MW | The fraction scaled negative loads too | Only consumers are shed |

## Taps rounded at the price of lost load

A warm solve shed 1.16 MW for shortfalls of 0.3-0.5 MW, in 7 of 15 inputs. Near the price of lost load, a feeder with a bound on its current has two minima: its tap at 1.05, and its tap at 0.906 with 13% of its load shed. The relaxed run alternated between them, and rounded at the second, at 9,830 $/MWh. With that tap fixed, the price fell to 30 $/MWh, but the bound still forced the shedding. The comparison with holding was skipped, because its bound on the gain assumes the prices at rounding.

That comparison now also runs if a feeder moves a device and sheds load below the price of lost load. The 7 inputs shed 0.28-0.47 MW, after 22-24 further iterations. Two others spend 23 iterations without a gain. The cost on large grids was not measured.

## Measurements

Each is one run on a busy machine.

| Benchmark | Before | After |
|---|---|---|
| `real_day --as-found --local --feeders 100 --seed 4411 --hours 18.5-20.5`, which has no shortage | 24 of 24; warm iterations p50 15, at most 39 | 24 of 24; 14, at most 57 |
| Four intervals of that grid with a fifth of the units out | 30, 13, 13 and 15 iterations; 2,592, 1,458, 684 and 161 MW shed | 29, 17, 18 and 17; 2,595, 1,468, 691 and 164 MW, of which 54-191 MW in 43-82 feeders. These relieve their own excesses too |
| `stressed_feeders --seeds 5000 5100`, with the release | Not run | 11 seeds break a rule. In 8, a feeder meets its limits at 1 pu and the network cannot give that, so the case is `infeasible` without `[shortage]`, as before this change; the release publishes them. One has another local minimum between two excesses, one sheds 4 W, and two cost 0.004% and 0.1% more than Ipopt's |
| `shortages --seed 4431 --max-buses 300`, which has no feeders | 22 of 26 new shortages published | The same, with the same iterations |
| `degraded_optimality`, seeds 4420-4429 | 10 of 10 | 10 of 10, within 10⁻⁸ |
| `real_day --as-found --local --feeders 2400 --seed 4111 --hours 19.4-20` | Not run | 7 of 7; warm iterations 13-47. The cold one shed 0.05 MW, and spent 79 of its 135 iterations in `without_shedding` |

## Open

[Restarts within a solve](restarts-within-a-solve.md) has since replaced the proposed supply voltages and the cold run without shedding, and lists what remains of the other defects.

- `excesses_bounded` can cycle beside six equal feeders at a normal limit, as the first run does, and is then rejected.
- A shortage can lower the taps of a feeder that sheds load, and their move limits then delay the recovery. After the trip above, the next interval had 0.882 instead of 0.920 pu, and shed 20 kW.
- A feeder that meets a limit only above 1 pu is protected only down to its excess at the supply voltage.

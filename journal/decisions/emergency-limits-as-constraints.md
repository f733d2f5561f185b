# A shortage took feeders beyond their emergency limits

**Found by** a closed-loop trial. Shedding a verdict's deficit gave a result with a feeder at 0.79 pu and 1,822 A on a switch of 800 A.

**Cause.** Emergency limits were priced and the transmission limits were constraints, so a deficit bought any excess. [That had been a decision](../bugs/excess-called-infeasible.md).

**Fix.** The limits are constraints, [widened to what a feeder has by itself](../../docs/reference/degraded-results.md#emergency-limits-are-constraints).

## What "by itself" means

| Option | Outcome |
|---|---|
| A larger price | Not built: a deficit's prices have no bound |
| The least excess at the best bus voltage | Not built: one overloaded 25 kVA transformer would hold its bus at the upper limit, which the network may not reach |
| The least excess at 1 pu, for each limit | Not built: the same at 1 pu, and a supply of 0.9997 pu would be infeasible |
| The least excess at the actual bus voltage | Not built: it does not restrict the bus voltage |
| Power flows at 0.95, 1 and 1.05 pu | A false verdict on the meshed network, whose currents peak between those voltages. Each current now also gets 5% |
| Hard if it holds at 1 pu; otherwise that range, for voltages too | An independent test broke it: a neighbour's normal limit took a feeder from 1.094 to 1.148 pu, and a shortage took one from 0.916 to 0.81 pu |
| **Hard if it holds at 1 pu; otherwise the range for currents, and a price for voltages** | Chosen |

The rules came from these failures. The grid is the as-found day with 100 feeders, in which 30% of the units trip. Each figure is one run.

| Variant | Iterations | Lowest voltage, 0.898 pu before |
|---|---|---|
| A bound for each limit, renewed whenever the bus voltage moves | 58, and 405 on a neighbouring commit. One feeder's bounds changed six times at a barrier of 6·10⁻⁶ | 0.826 |
| The range alone | 83 | 0.810 |
| A bound on the largest excess, set once; the price raised up to 256-fold during the run | Stopped unconverged, beyond 100. The capacitors of EPRI ckt7 opened, and it was rounded there | |
| That bound, set for 1 pu when the run takes in shedding | 64. But a 50 kW feeder then shed up to 51 MW without a shortage, depending on the start | 0.888 |
| A price of 300 MW of lost load per pu; of 100 times the feeder's load | 53; 53. A current bound below the currents' peak trapped the run at a low voltage | 0.752 |
| The same, with currents widened by 25% | 84. A small lateral's excess was still cheap | 0.817 |
| **The same, with every voltage counted as the whole feeder** | 49 | 0.900 |

The wrong guess was that a feeder can see what its excess buys. Here the neighbours' draws paid for the lower bus voltage.
A price that rose within the run until the feeder's own saving no longer paid gave no verdict for deficits of 0.03-0.18 MW, and is gone.
With a price alone, a cold run was rounded at a transient price, at the lowest tap and 0.67 pu. The standalone positions now replace such ones.

## The verdict

The diagnosis stopped at an accuracy of 10%, and its penalty let the feeder take part of the deficit: 0.9 of 25 MW behind a current limit.
With priced limits it now continues to 10⁻⁴, and the stated amount is within 0.001 MW on three such grids.

`beyond_emergency_limits` and `rescaled_retry` are deleted. The early `rescaled` run, its wider windows and its warm cost weight stay, because normal limits
still set extreme prices: without them, 20 congested grids took 1,733 iterations instead of 548.

## Cost

With the [new price of a voltage excess](../bugs/small-feeder-sets-bus-price.md), against 7f6e97a7 on the as-found day, with `LocalSolver`. Each is one run, and every interval was published.

| Grid | Warm iterations, mean | Core-seconds per warm interval |
|---|---|---|
| 200 feeders, unseen seed 7713, 24 intervals from 03:00, 16:30 and 18:30 | 22.5 before, 24.3 after | 6.7 before, 8.9 after |
| 150 feeders, seed 501, 18:00-21:00 | 33 before, 29 after | |
| 100 feeders on RTS-GMLC, seed 502, 17:00-21:00 | 28 before, 25 after | |

The standalone solves take 1.2 of the added core-seconds, because they start cold. The rest was not attributed; twice as many feeders have a voltage excess.
`degraded_optimality` matched Ipopt within 5·10⁻⁷ on seeds 8800-8813.

## What the price broke

[A feeder's own shedding](feeder-load-shedding.md) has since replaced the rules for voltages.

A second independent test, of about 270 solves on two buses, broke the price for unavoidable voltages in both directions. `tests/solver/test_unavoidable_excesses.py` has its seven inputs.

| Input | Outcome | 7f6e97a7 |
|---|---|---|
| 12 MW with an unavoidable undervoltage, behind a resistance of 0.2 pu, at a third of the capacity | `infeasible`, also with `[shortage]` | Published |
| 25 kW, overloaded by itself, at a bus of 0.91 pu | `infeasible`, or 16 MW shed | Published |
| 0.5 MW behind 0.6 pu; behind 0.3 pu | 13 of 15 MW shed; 2,269 instead of 69 $/MWh | No shedding; 217 $/MWh |
| 50 or 300 kW beside 20-40 MW of constant impedance, in a shortage | From 0.878 to 0.798 pu; from 0.826 to 0.804 pu | Not compared |
| A lateral of 20 kW whose tap can give 0.825 pu | 0.750 pu | 0.811 pu |

No price suits both ends: one that a shortage cannot pay makes a small feeder shed its bus, and a lower one is bought. Two reworks each moved the fault instead of removing it.
The missing variable is the feeder's own shed load. With it, the emergency limits could be plain constraints whose cost is at most the value of the feeder's load, in place of the
allowances, the raised price and the threshold of 500 $/MWh.

**Tests.** `tests/solver/test_emergency_bounds.py`. The same change ends the crash of a feeder without a limited voltage.

## At full scale

`real_day --as-found --feeders 2400 --seed 60413 --hours 18.75-20.1 --local --processes 12`, once, on a busy machine at 53303bd0, which precedes the price for unavoidable voltages.
All 16 intervals were published. The seven from 19:30 shed up to 249 MW. Warm solves took 76 iterations at the median and 152 at most, and over half of them were in `loads_confined`.

# The searches of the as-found night

**Problem.** The as-found day had only been timed at full scale in the afternoon and at the peak. At 791859b1, with seed 94901, 20 of the 28 warm forecasts from 01:05 to 03:20 took 29-58 iterations
and 4.9-10.8 s. The other eight took 11-14 iterations and 2.5-3.3 s. The first run needs about 13 iterations in nearly all of them, so the rest are two searches.

| Search | Why it runs | Outcome, in the traced intervals from 01:20 to 02:20 |
|---|---|---|
| `devices_compared`, 19-30 iterations | 60-350 feeders move a tap. Each one's bound on its loss is about one operation's cost, and their sum is 5-50 $/h, against a threshold of 0.85 $/h | Holding lost in seven: by 30 and 543 $/h in the two that were printed. It won twice, by 89 and 64 $/h, both directly after `without_shedding` |
| `without_shedding`, 17-28 iterations | One to three copies of the meshed IEEE 342 feeder shed load worth 12-556 $/h, although no bus is short | It found a result without shedding in all four |

**Decision.** A run of the comparison with holding ends once it is nearly solved after a full step, and its cost, less the most that it can still gain, exceeds the best cost (9c6f81ee).
That gain is the barrier's gap, plus the first-order errors of the stationarity, the boundaries and the balances.

| Runs of the comparison, each continued to its end from the same state | Runs | Iterations: before; after | Ended early although they would have won |
|---|---|---|---|
| `real_day --local --feeders 100 --seed 94903`, 94 intervals from 10:00 | 65 | 439; 363 | 0 of the 18 that won |
| The same with `--as-found --seed 94902`, 37 intervals from midnight | 2 | 14; 13 | 0 of 1 |

Seven comparisons on six generated grids took 58 iterations instead of 83, with the same objectives to 10 digits. The change's own gain in seconds was not measured.

| Not taken | Why |
|---|---|
| A larger threshold, such as 5·10⁻⁵ of the cost | It would remove the night's comparisons, and [whole days are no dearer without them](optimality.md#moves-against-holding). But it weakens the documented bound on a result's cost |
| No second run after holding has lost | That run gained 33 and 2 $/h here, but it is what [finds the optimum](rounding.md#moves-that-cost-more-than-holding) of small grids |

**Routes left.** A bound that charges a feeder the network's curvature for moving its bus's voltage would be much tighter, but is no bound if all voltages can move together.
A feeder could refuse to shed load at a bus whose price is ordinary, which would save `without_shedding`; it must then still shed where nothing else meets its emergency limits.

# A feeder of 50 kW set its bus's price

**Found by** a closed-loop trial. An undervoltage of 0.001 pu redispatched 20 MW, and raised a price from 21 to 78 $/MWh. No report named it.

**Cause.** The price of a voltage excess was the same for any load.

**Fix.** Each limit's excess is weighted by the load that its bus supplies, so a small lateral of a large feeder is cheap too. That case now has 22 $/MWh and no redispatch.
`violations.parquet` has the excesses' prices, which `tdopf prices` and `tdopf limits` show.

Warm iterations on the as-found day with 150 feeders, seed 501, over about 15 intervals at 02:00 and 16:00. Each is one run.

| Option | Mean | Note |
|---|---|---|
| The earlier price | 23 | |
| Weights capped at 1 MW | 67 and 159 at night | Stopped: 30,000 violations, at a cost a fifth higher |
| Proportional weights, at least 1 kW | 32-149 at night | Cheap limits are often held above their price, which cost a run of ten iterations in most solves |
| The same, with limits released within the run from a barrier of 10⁻⁴; from 10⁻⁵ | 29; 33 | No such run remains |
| At least 10 kW, released from 10⁻⁴; 30 kW, from 10⁻⁵ | 30; 24 | The slow solves tried further sides of a load's jump, because of a new excess of a few cents |
| **At least 10 kW, and no further sides within 5·10⁻⁵ of the cost** | 23, in the afternoon | Chosen |

Sharing an amount along a chain of unloaded buses bounds a lateral's cost more exactly, but three degraded feeders then pushed a healthy neighbour beyond the limit at its source.
The discount is twice the earlier one for the same reason.

**Test.** `tests/solver/test_excess_prices.py`.

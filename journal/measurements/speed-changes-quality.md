# The results of the speed changes, in pairs

An independent test solved sequences of forecasts with trips on PGLib networks of 500-4,917 buses, with seeds that were not used in development.

| Sweep | Result |
|---|---|
| 385 unsecured pairs with b9ffad89, up to 7e106db5 | No result was lost. Costs agree within 0.05% |
| 261 secured pairs of 037e4e92 and b46a3660, up to 3,012 buses | No result was lost, and none has a further unpriced excess. The mean cost is 0.2-0.5% lower, but 0.2% higher after many trips |
| The 242 of those with equally many outages without a power flow | **59 cost over 0.1% more,** and 96 over 0.1% less |
| 27 results, with 28-79 sampled outages each, by a separate power flow | Equal statuses and excesses |
| 30 forecasts with killed or paused workers, without feeders or a plan | Identical to a solve in one process |

These increases are not fixed:

- One forecast of `case793_goc` costs 22% more. A solved outage pays the whole shortfall of a margin that appears to be out of reach, and above 500 buses such a margin is never dropped.
- Single results cost 2-5% more. Their cause was not traced.
- A secure day of `case793_goc` sheds 31-56 MW since 7e106db5, with two outages without a power flow instead of four.

Prices were not compared with finite differences.

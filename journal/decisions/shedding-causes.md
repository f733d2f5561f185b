# Naming the cause of shed load

**Problem.** An operator's remedy depends on why load is shed: start units, wait for ramps, or switch the network. The solver only
returns amounts and multipliers, and a second solve per cause would cost seconds when they matter most.

| Option | Outcome |
|---|---|
| Solve again without ramps, then without ratings | Not built: two more solves in every interval of a shortage |
| `congestion` if any branch has a price | Rejected. Of the 10 stressed PGLib cases below with load shed for `voltage`, all have priced branches; case2869_pegase with reduced reactive ranges has 21, which explain less than half of the price at each shed load |
| `congestion` if any generator has spare capacity | Rejected: 10 MW behind a full branch would rename a regional lack of capacity |
| Set each island's shed load against spare, ramp-limited and expensive capacity; then split the price of each load by an adjoint power flow | Chosen |

The adjoint gives the part of a bus's price that the multipliers of ratings and angle limits cause. In a lossless network it equals the
price differences within 1 $/MWh, of more than 5,000.

**A wrong guess** was that this part can be used as it is. A bus at its voltage collapse got `congestion` because of an unrelated pocket: its delivery
factor was −71, which turned 30 $/MWh of upstream congestion into 7,700. The part is now divided by the magnitude of that factor.

## On stressed networks

Ten PGLib networks of 73-10,000 buses under the six stresses of `testbed/shortages.py`, with seed 7731, ratings C of 120% and overloads at
5,000 $/MVAh. 59 of the 60 publish and pass `tdopf verify`; the other has a reactive deficit that no shedding removes.

| Stress | Cases that shed | Causes |
|---|---|---|
| Ramp limits after trips | 10 | `ramp_limits` in all |
| Reduced reactive ranges | 2 | `voltage` in both |
| Generator outages | 3 | `capacity` in 2, `voltage` in 1 |
| Higher load | 12 | `capacity` in 6; both `congestion` and `voltage` in 6 |
| Outages of congested branches | 2 | `congestion` in 1, both in 1 |

No second solve has confirmed these causes. The tests cover each on a 12-bus network in which one limit is tightened. The whole assembly took at most
63 ms of CPU, at 2,869 buses; it factorizes only if spare generation dominates, which no larger case had.

## The rule at 12b0ed2e

Several causes can act together, and each row names the largest. An island's shed load is set against its spare
generation first, then against what ramps and offers withhold; the rest is a lack of capacity. If spare generation
dominates, the cause is `congestion` where branch limits explain at least half of the price difference between that
generation and the load, or where [ratings after outages](../../docs/reference/security.md) bind and a Mvar is worth less than half of the lost-load price. Otherwise it is `voltage`.

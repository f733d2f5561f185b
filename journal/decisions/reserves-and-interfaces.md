# Reserves and interfaces

**Problem.** `mpc.reserves` and `mpc.if` were refused. A zone's row has up to 2,000 generators, and an interface couples distant buses, so neither can be
condensed into the master's blocks of one bus.

| Option | Outcome |
|---|---|
| A pseudo-bus per zone, with awards as its generators and headroom as a unit's range | Not built: an award in nested zones has no form, nor has a machine that is in a unit already |
| A low-rank border around the factorization | Not built: one solve per row and factorization, about 1 ms each at 10,000 buses |
| Eliminating each award into its generator | Not built: it would add a fourth variable to the condensation of every grid |
| **The vertices of the N-1 rows:** one per award with its headroom row, one per zone and one per interface | Chosen. The families state only their gradients |

A shortfall is a variable from the start, unlike shed load. A requirement above the offers raises no bus price, so nothing would take it in before the run failed.
At 850 $/MWh it needs no other cost weight.

An award's own bound is 1.2 times what its headroom and its zones allow, because an equal bound would share their multipliers. Awards without a cost are not
determined by the optimum, and the barrier centres them, so they are scaled down afterwards to what their zones need.

## Measured

Twelve PGLib networks of 73-10,192 buses, without feeders. Three nested zones require more than the plain optimum leaves idle, with offers of 0-3 $/MWh for 20% of each maximum.
Five interfaces of four heavily loaded branches are limited to 98% of their plain flows. The warm solve follows 0.5% of noise on each load. Each figure is one run.

| | Plain | Reserves | Interfaces | Both |
|---|---|---|---|---|
| Cold iterations, in total | 201 | 205 | 200 | 202 |
| Warm iterations | | 5-13 | 5-10 | 6-11 |
| Cost above the plain optimum | | 0.7-5.1% | 0-0.7% | 0.8-5.1% |

All 72 solves converged in one run. On the eight networks of up to 2,312 buses, the objective is within 7·10⁻⁹ of Ipopt's. On a busy machine, a cold solve with both took
1.0-2.5 times the CPU of a plain one on the four largest networks.

## The verdict

The first version left both to the diagnosis, as soft rows. An independent test found that it then blames the load: 30 buses that each miss a little are a smaller sum of squares than
one zone that misses it all. The reason was "a deficit of 25 MW" and "the reserve is 0.003 MW below", although all load could be served. Even on two buses it stated 15.58 MW for 15.
An infeasible case is now solved once more with priced shortfalls and excesses, whose amounts are the verdict. If that is infeasible too, its own verdict stands.

## Open

Batteries in feeders offer no reserve. That needs a reserve price at the feeder's boundary, beside those of P and Q.

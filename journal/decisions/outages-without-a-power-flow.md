# Outages without a power flow

## Deciding that there is none

**Problem.** Switching the generators' modes missed [solutions](../bugs/solvable-outage-reported-as-collapse.md). Each further attempt costs time in every true collapse.

Outages that each method solved after the first iteration had failed, and its CPU seconds, at the plain optima:

| Method | `2000_goc__sad`, of 36 | `2853_sdet`, of 514 | `10480_goc`, of 80 |
|---|---|---|---|
| A search of the modes of five buses | 0; 0.6 s | 1; 8.4 s | 0; 10 s |
| Continuation in the fraction of the outage | 3; 0.4 s | 1; 5.9 s | 0; 6.8 s |
| Newton steps, damped for as long as they are unstable | 16; 1.7 s | 0; 13 s | 0; 53 s |
| **The same for at most two steps** | 16 | 0 | 0; about 8 s |

- I expected the damping to matter most. On `2000_goc__sad`, all but one of the gains came from a new Jacobian in every step, and from the test of its sign.
- Unlimited damping also "solved" an outage of `179_goc`, after a drift of 30 steps. That is not the state that the outage leads to.
- Most collapses of `2853_sdet` and `10480_goc` are not at low voltages. The optimum leaves a generator near a reactive limit at which the network is unstable, and many distant outages take it there.
- The first iteration now ends when its modes cycle, and only the second switches them singly.

## Restoring one

**Problem.** Such an outage [gave the master no row](../bugs/collapsing-outage-gets-no-redispatch.md).

**Decision.** The workers follow the outage from the operating point to its collapse. The left null vector there gives one row, the *margin*, whose shortfall has its own priced variable.

- **The unit is MVA at the weakest bus,** and not the fraction. Where distant outages tip one generator over its limit, the fraction's gradient is huge.
- **The excesses of the partial outage get no rows.** Their gradients are infinite at a nose, and they would share the variables of real excesses.
- **An outage that stays unsolved is abandoned.** Its row would otherwise buy nothing, and put a price into the buses that no published cost explains. One that regains its power flow is tried again.
- The margins replace the voltage guards, the retreat from collapses and `plain_barrier`.

One cold `tdopf solve` of each PGLib network with the default `[security]` and `[shortage]`, on one core of a shared machine, at b9ffad89 → with these changes.
The iterations include 9-33 of the [pricing run](secured-prices.md). No result has an unpriced excess; `13659_pegase` had six.

| Network | Outages without a power flow | `objective` | With penalties | Shed, MW | Iterations | CPU s |
|---|---|---|---|---|---|---|
| `2853_sdet` | 13 → 2 | +1.21% | +69.9% | 0 → 0 | 74 → 108 | 30 → 10 |
| `4917_goc` | 1 → 0 | -0.06% | -0.1% | 0 → 0 | 65 → 70 | 9 → 11 |
| `5658_epigrids` | 3 → 0 | -0.27% | +33.2% | 0 → 106 | 44 → 79 | 7 → 12 |
| `6468_rte` | 2 → 2 | -0.01% | -0.0% | 16 → 15 | 59 → 70 | 9 → 11 |
| `6515_rte` | 4 → 4 | -0.02% | -1.0% | 408 → 412 | 85 → 90 | 16 → 20 |
| `7336_epigrids` | 8 → 8 | +0.06% | +0.1% | 0 → 0 | 63 → 66 | 15 → 19 |
| `8387_pegase` | 9 → 5 | +0.90% | +5.1% | 126 → 275 | 104 → 125 | 37 → 37 |
| `9241_pegase` | 16 → 11 | +0.80% | +11.0% | 2 → 55 | 96 → 166 | 40 → 80 |
| `10000_goc` | 1 → 1 | -0.07% | +0.0% | 0 → 0 | 128 → 146 | 32 → 35 |
| `10192_epigrids` | 0 → 0 | +0.00% | +0.0% | 3 → 3 | 49 → 58 | 29 → 30 |
| `10480_goc` | 32 → 8 | +1.28% | -7.4% | 0 → 1 | 71 → 101 | 67 → 68 |
| `13659_pegase` | 18 → 10 | +0.45% | +3.6% | 27 → 36 | 187 → 217 | 153 → 203 |
| `19402_goc` | 8 → 7 | +0.14% | +0.4% | 20 → 20 | 75 → 92 | 136 → 146 |
| All | 115 → 58 | | | | 1,100 → 1,388 | 580 → 682 |

The penalties rise because a restored outage's excesses were hidden before.

The as-found day with N-1 security, reserves and interfaces, 200 feeders, no plan, seed 81001, from 16:45:

| Network | Iterations | Outages without a power flow | Unpriced excesses | Mean $/h with penalties |
|---|---|---|---|---|
| `10192_epigrids`, nine forecasts | Cold 51 → 53; warm 12-38 → 13-20 | 0 | 0 | 1.254 → 1.254 million |
| `13659_pegase`, three | 194, 486, 135 → 450, 131, 136 | 4, 8, 7 → 2, 2, 2 | 20, 3,272, 0 → 0 | 9.64 → 5.26 million |

That cold solve of b9ffad89 ended at a failed pass. The new one includes a rejected second start of 79 iterations, and a pricing run that failed after 60, before its late tolerances existed. Nothing was run with 2,400 feeders.

Warm solves without feeders or `[shortage]`: `benchmarks.security intervals --count 6 --seed 7003`. The iterations include the pricing run. No result has an unpriced excess.

| Network | Median warm iterations | Mean outages without a power flow | Results with more of them than the plain optimum |
|---|---|---|---|
| `2853_sdet` | 20 → 82 | 24.2 → 2.3 | 0 → 0 |
| `2869_pegase` | 29 → 59 | 0.8 → 0 | 0 → 0 |
| `4837_goc` | 37 → 53 | 2.5 → 2.2 | 3 → 1 |
| `5658_epigrids` | 14 → 14 | 3 → 3 | 0 → 0 |

So a network whose warm solves need several passes is now markedly slower.

**The price.** In an earlier version, at twice and four times the overload price:

| Network | Outages without a power flow | Shed, MW |
|---|---|---|
| `6515_rte` | 4; 3 | 412; 427 |
| `7336_epigrids` | 8; 6 | 0; 22 |
| `9241_pegase` | 10; 4 | 43; 318 |

At four times, a double circuit's two margins together exceed the price of lost load, and a three-bus case cost 37 times as much with `[shortage]`. So the ratio is two.

**Random networks.** 123 weak networks of 4-8 buses had 393 such outages at their plain optima, and 201 when secured; with two attempts per outage instead of four, 205.
The best of twelve dispatches with random offers, or the secured one, had 198. In four of them a run or a pass failed on the way, and each had a result.

**An independent test** measured these, before [paid margins were waived](../bugs/margin-shortfall-inflates-prices.md):

- The cost with penalties was 2.6 times that of b9ffad89 on `2312_goc`, 2.0 times on `588_sdet` and 1.7 times on `2000_goc`.
- Mean warm iterations rose from 252 to 578 on `57_ieee`, from 81 to 184 on `60_c` and from 25 to 74 on `793_goc`. They fell from 444 to 329 on `118_ieee`. One solve of `39_epri` took 1,285 instead of 120.
- On `300_ieee` with `[shortage]`, a warm solve restored one more outage and shed 390 MW. The preceding one shed 49 MW, and a cold one 22.

The last is open: once an outage has a power flow, its excesses are priced like any others, and fewer collapses rank before any cost.
An abandoned outage has no row, so unlike with the voltage guards, nothing keeps a dispatch from deepening its collapse. `test_outage_that_no_dispatch_restores_costs_nothing` asserts that it has no effect.

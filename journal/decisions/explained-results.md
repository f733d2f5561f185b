# Explaining a result

**Problem.** A result listed setpoints, bus prices and binding limits. It did not show which branch was nearly full, what a
limit cost, why two buses differed in price, or what a DER's power was worth. The additions (253122e) had to leave the
latency of a forecast almost unchanged, and stored results had to stay readable.

## What is stored

| Value | Choice | Reason |
|---|---|---|
| Branch flows, price components | Computed by the gateway on request, and cached | They follow from the stored voltages, prices and forecast. The first request takes 114 ms and 213 ms at 10,192 buses. They also work for old results |
| Shadow prices, reactive prices, DER prices | Further columns of the stored tables | Only the solver has them. Recomputing a feeder's needs its active set and the subgradient of each load on an edge, which is a second solver |
| A separate file of DER prices | Not built | It would repeat the names, and every reader would need a join |

The new columns are outside the digest, so the result format stays at version 1.

The cost was measured in one process on the real day with 2,400 feeders and 59,904 DERs, alternating the old and new
functions nine times on each of two intervals. Other jobs kept the machine at a load of about 24 on 32 cores. The latency
of a whole forecast was not compared.

| Step | Before: median (worst) | After |
|---|---|---|
| The master's uniqueness probes, cold interval | 15.8 ms (26.4) | 21.8 ms (43.9) |
| The same, warm interval | 32.2 ms (36.1) | 43.6 ms (45.7) |
| Assembling the files, cold interval | 55.1 ms (62.9) | 61.1 ms (121.0) |
| The same, warm interval | 39.2 ms (68.2) | 43.4 ms (70.3) |
| The feeders' prices, over all workers | | 0.27 and 0.34 core-seconds, of 6.4 and 5.6 for finalizing |

The probes could run while the workers finalize, which would take all of their time off the critical path. That is not built.

## The split of a price

The reference is the island's load, not its reference bus, so that the energy component is a price that load pays and
survives a null price at one bus. Loss factors come from one adjoint solve of the power flow. A generator at a reactive
limit counts as fixed Q: as a voltage source, its reactive price would appear as congestion in a network with no binding
branch or voltage limit. Congestion is the remainder, so it includes voltage limits and the feeders' voltage gradients.

A generator's limits are priced from its margin, the bus price less its marginal cost, and not from the solver's
inequalities. Those omit the bounds of a fixed generator, and merge a capability line into a bound.

## Multipliers that are not unique

The master's probes of [degenerate-prices.md](degenerate-prices.md) now also cover reactive, voltage, generator and
branch multipliers, with the same solves. They also shift each feeder's voltage by 1e-9 pu, which finds two feeders whose
limits both pin one bus. On three intervals with 200 feeders, and two with 2,400, no bus or feeder price was withheld.

| Option inside a feeder | Outcome |
|---|---|
| The master's probe, on the feeder's KKT system | Not built. It costs another factorization per feeder, and the damping of active limits hides the response. At a fixed bus voltage it also flags a lone limit that the master's voltage satisfies |
| Compare the limits' values | Every active limit has the same value, its bound |
| Compare the angles of the limited phasors | Chosen. Redundant limits bound the same phasor, apart from multiples of 30 degrees, and independent ones have different angles |

That test withholds 758 of 2,192 and 785 of 2,975 `voltage_min` prices on the two large intervals, so
`feeder_shadow_price` gives the sum, which is unique. The test misses a limit that coincides with a DER's bound, and an
idle DER between two redundant limits.

## Finite differences

Tests compare every listed limit of 23 small networks, reactive prices, loss factors, and a feeder's voltage, current and
DER prices. On public data:

| Case | Limits | Null | Differences | Median error | Largest |
|---|---|---|---|---|---|
| case118_ieee api | 121 | 2 | 10 | 0.3% | 12% |
| case500_goc api | 200 | 6 | 9 | 0.01% | 0.5% |
| case1354_pegase sad | 375 | 0 | 9 | 0.0002% | 21% |
| case2312_goc | 343 | 2 | 8 | 0.6% | 0.9% |
| case2383wp_k | 719 | 3 | 10 | 0.004% | 42% |

Those are one-sided steps of 6e-5 pu, 0.03 MW or 0.003 degrees. The four limits with an error above 2% were repeated with
smaller steps on both sides, and all central differences agreed within 0.05%: the first step had been too long. Bus 612 of case2383wp_k
has 35,402 $/h per pu, which holds for 2e-5 pu, but the mean over 6e-5 pu is 20,532.

On the real day with 200 feeders and held taps, nine voltage prices of 369 to 92,543 $/h per pu were compared. The cost
is reproducible to 0.004 $/h, which is 35 $/h per pu at a step of 1e-4 pu. Six agreed within 2.3%, and two within that
noise. The last, 1,821, gave 627 at that step and a central difference of 1,821 at 3e-5 pu.

## Comparisons with earlier releases, and response times

A result directory of an earlier release identifies its branches only if it has
`branches.parquet`; without it, `tdopf diff` matches their limits by row number, and identifies an assigned bus only by its generators.
Two results of an earlier release match every bus by its number.

### Response times

Medians of three, in milliseconds, on a cluster on one 32-core machine that other jobs kept two-thirds busy.
`python -m benchmarks.interfaces` times these operations.

| Operation | Grid | HTTP | Python | Command |
|---|---|---|---|---|
| Branch flows | Small | 8 | 7 | 230 |
| | Large | 13 | 13 | 360 |
| Price components | Small | 7 | 6 | 340 |
| | Large | 11 | 11 | 320 |
| Comparison | Small | 27 | 31 | 290 |
| | Large | 76 | 75 | 500 |
| CSV of all tables but `nodes` | Small | 50 | 37 | 300 |
| | Large | 310 | 210 | 590 |

The small grid has 30 buses and 8 feeders, and the large one 10,192 buses and 2,400 feeders. For the large one, a gateway's first request
takes 110 ms for the flows and 210 ms for the prices.

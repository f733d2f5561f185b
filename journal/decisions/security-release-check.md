# The release check of N-1 security

A result with `[security]` claims that every selected outage is accounted for, and that no overload above 1% is unlisted. The
states behind that claim take 2.9 GB at 10,000 buses, so they cannot be stored or sent to the coordinator.

## Who lists the excesses

| Option | Outcome |
|---|---|
| The screening lists them, and the verifier compares its own list | Not built. The two values of a flow at 101% can fall on different sides of the threshold, so it needs a second tolerance, or it fails correct results |
| The verifier lists them, at the states that the screening hands it | Chosen. The solver states no excess at all, as for `limits.parquet` |

Each worker checks its own states. Its reply has the SHA-256 of the operating point, and the coordinator compares that with the
point that it decodes from the result's files. A missing outage or another digest fails the release check.

A state that is no power flow counts as `not_converged`, with a warning, and makes the result `unresolved`. Failing the case instead
would withhold a valid dispatch for one of 18,000 states, and the weaker claim is still true.

The master's last pass is checked as it runs, and is reused if it has the published point and watches every binding row. It was
reused in all 26 cold solves of PGLib cases with 3 to 10,192 buses. The report then takes 3-31 ms, and 142 kB at 10,192 buses.

## When an excess is priced

The rule uses only published values, so that `tdopf verify` can repeat it. A limit's rows must have multipliers that sum to 99% of its
price, and the excess must be within its threshold of the largest one among the binding rows. The second condition finds a limit
whose worst outage has no row. A priced excess below the threshold is listed too: 0.8% of 175 MVA costs 2,800 $/h.

A lack of generation has no price, so it makes a result `unresolved`, as does an outage that de-energises most buses. The power flow
of an empty network converges, and would otherwise count as secure.

## Speed

CPU time per outage on 10192_epigrids, on a machine whose cores were all busy. Repeats differed by up to 50%.

| Step | On stored states, ms | Inside a screening, ms |
|---|---|---|
| One state at a time, in float64, by branch | 0.39-0.49 | 0.60 |
| Sum the sources by their buses only, find lost buses in one dimension, split the loops | 0.22-0.37 | 0.45 |
| One kernel call per batch, instead of typing four named tuples per state | 0.22-0.31 | 0.26 |

9241_pegase takes 0.35 ms and 10000_goc 0.29 ms. Building the verifier takes 7-9 ms.

Lanes were expected to be necessary, since the prototype took 0.41-0.50 ms with eight of them. They were not built. The branch loop
takes 0.09-0.13 ms, and is the only part that they would shorten, at the cost of transposing every state. The prototype's search of
the graph per bridge is replaced by one depth-first search, in which a bridge separates a range of ranks: 0.02 ms per outage.

## Agreement with the screening

| Inputs | States | Rejected |
|---|---|---|
| 10192_epigrids, 9241_pegase and 10000_goc, every third outage | 16,805 | 0 |
| 296 random topologies with islands, DC lines, units and generators behind branches | 5,292 | 0 |
| 955 other random networks with several islands | 10,765 | 1 |

The rejected state had an idle island, whose converter rectified 3e-12 MW. The verifier kept it energised after the far end of its DC
line was lost; it now follows the documented rule. The largest errors of accepted states were 0.001 pu of Q, which is the
screening's tolerance at a reactive limit, and 5e-5 pu of an island's total P.

`tdopf verify` with AVX2 kernels accepted all seven results, of 118 to 2,869 buses, that were solved with the machine's native ones.

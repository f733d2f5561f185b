# N-1 screening

Landed in 971792b. All figures are from a shared 32-core virtual machine at a load of 20 to 40, so they are CPU times unless
stated.

## The problem

A published optimum sits on its flow limits, and nothing said what an outage would do to it. The target was an AC power flow for
every branch and generator within 30 s on 32 cores: 50 ms for each of the generated grid's 19,001 outages.

## The power flow

The master's `BlockLDL` is symmetric and has 4x4 blocks, and a power flow Jacobian J is neither. Storing [[0, J^T], [J, 0]] lets
it factor J unchanged, on the ordering that the master already uses. A 2x2 block LU would move a quarter of the bytes, but would be a second sparse
factorization to maintain; it was not built, since the target is met without it.

Half of each substitution is then free, and solves J^T y = K e, where K is a stiffness added at one bus's angle. That y is the
left null vector of the unanchored Jacobian, so y . (mismatch - participation x slack) = 0 gives the step of the distributed slack
without a bordered system. It lags by one iteration, which a chord method tolerates.

CPU milliseconds per outage, for 120 random outages of the optimum of case10192_epigrids, in three alternating runs. Each row changes one
thing, and all found the same count of violations, 14:

| Variant | Runs |
|---|---|
| Chosen: chord steps, and only the changed rows and their ancestors are factored again | 15.7, 16.0, 16.5 |
| Every factorization is complete | 25.0, 33.2, 23.5 |
| Newton steps only (`chord_contraction = 0`) | 22.8, 29.8, 21.8 |
| Reactive limits to 1e-6 pu instead of 1e-3 | 27.4, 29.2, 25.2 |
| No reactive limits | 10.2, 10.5, 8.5 |

An outage takes 4.0 substitutions and 2.7 partial factorizations on average. Factorization is 28% of the time, substitution 16%,
the mismatch 11%, the Jacobian 11% and the search for islands 10%.

Reactive limits cost a third of the time and changed no count in that sample. They stay, because without them a generator holds its
voltage with any amount of reactive power, and hides a collapse.

Changed blocks are found by comparing the new Jacobian with the stored one, not by tracking what the last outage touched. So an
outage's result is the same bit for bit whatever the worker solved before, a diverged case included; a test checks it.

## The slack

The reference bus of an OPF need not have a generator, or a connection that can carry a lost unit's output. The slack is
therefore shared by headroom, which keeps every generator within `Pmax` until all of them reach it together. That case is one
`gen.*` violation.

## Thresholds

With thresholds of 1e-6, 115 of those 120 outages had a violation, 643 in all: the limits that bind in the optimum, moved slightly.
With 1% and 0.01 pu, 9 outages had 14. Emergency ratings would be the better bound, but the model does not hold them.

## Against lightsim2grid 1.3.2

pandapower 3.5.6 installs pandas 2, and the project pins pandas 3; lightsim2grid needs only NumPy. The oracle (`testbed/oracle/outages.py`) uses its Newton power flow
with a distributed slack, inside a loop for exact reactive limits. With the screener's tolerances at 1e-8, every outage of case118 that it solves agrees
to 1e-6 pu and 0.001 MVA. The first comparison missed by 0.0025 MVA on one branch; the cause was the oracle's own switching tolerance of 1e-6 pu.

With the default tolerances, at the optimum of PGLib cases: up to 800 random outages screened, and 25 of them compared.

| Case | Islanding | Not converged | Largest difference, pu | MVA |
|---|---|---|---|---|
| case300_ieee (all 480) | 80 | 62 | 8.9e-4 | 0.16 |
| case1354_pegase | 201 | 0 | 3.3e-5 | 0.09 |
| case1888_rte | 280 | 1 | 5.7e-4 | 0.07 |
| case2000_goc | 97 | 0 | 2.6e-4 | 0.25 |
| case2383wp_k | 163 | 0 | 1.3e-4 | 0.47 |
| case2869_pegase | 129 | 0 | 4.8e-5 | 0.19 |
| case3012wp_k | 149 | 1 | 1.8e-4 | 0.09 |
| case6515_rte | 219 | 0 | 3.8e-4 | 0.33 |

lightsim2grid solved none of the 22 unconverged outages that it was given (20 of case300_ieee, and the other two).
`docs/performance.md` has the figures on a cluster. They are for 5 workers; 32 idle cores were not available, and 274 core-seconds
would be 9 s on them only if memory bandwidth allows it.

## Collapse

2ed56e9 left a bus at its reactive limit after two returns to voltage control, even with its voltage above the setpoint. That is
the sign of a collapse: more Q lowers the voltage. Such a bus now returns whenever the power flow is solved, so a collapse
alternates until the iteration limit. A solution that needed Newton steps is also refused if det J has changed its sign.

| Case | Outages | Not converged, 2ed56e9 | Now | Solved although lightsim2grid fails, 2ed56e9 | Now |
|---|---|---|---|---|---|
| case30_ieee | 47 | 0 | 3 | 3 | 0 |
| case57_ieee | 87 | 2 | 5 | 3 | 0 |
| case179_goc | 292 | 27 | 30 | 4 | 1 |
| case240_pserc | 591 | 25 | 26 | 2 | 2 |
| case300_ieee | 480 | 62 | 63 | 1 | 0 |

Seven other cases of up to 6,515 buses are unchanged. Of all unconverged outages, lightsim2grid solves one, with a bus at 0.00 pu.
The three remaining differences also solve with exact reactive limits, at 0.895 pu or more. The determinant decided 3 outages of 18 PGLib cases,
each with a bus at 0 pu. Of 4,000 outages of random five-bus networks, 414 of them unconverged, lightsim2grid disagrees on 2: one is
solved only within the tolerance of 0.1 Mvar, and one is reported as unconverged although it has a solution at 0.87 pu.

## On the cluster

- **The report is a field of the case record**, not a key of its own, so backup, archiving, retention and deletion cover it with one
  line in `references.py`. It is attached only while the case is `latest`: older records are rewritten and archived by
  garbage collection, and an operator acts on the newest result anyway. The price is the status `skipped`.
- **Calls are stateless.** The operating point is one unreferenced blob, and workers take batches of 32 outages as they become free. There
  is no placement or hedging to keep consistent with the feeders'.
- **A worker is interrupted between outages**, so a forecast waits for one outage at most, or for the analysis of a new graph.

# Constraint families

**Problem.** The master's inequalities were six positional groups in one record of 45 fields. Eight files computed offsets from `flow_start`, and each of five kernels had a loop
per group. The last two transmission constraints each changed 13 or 14 files of the solver. Reserves, interfaces, post-outage rows and priced slacks would each have done so again.

**Decision.** A family in `transmission/constraints/` owns its rows, values, derivatives, screening, prices, names and warm-start keys. Everything else iterates over
`Constraints`. A family with many rows has kernels, and a small one uses NumPy. Stored keys are unchanged, so warm starts stay valid.

| Option | Why not |
|---|---|
| One sparse Jacobian for all rows | The condensed system needs each row's structure, and the sums of squares that keep large weights from cancelling |
| The flow rows' Hessian within the balances' assembly, as before | That kernel had to know every kind of branch row. A second pass over the selected rows cost nothing measurable |
| A current limit as `V² − abs(S)² / limit²` | Its rows would have had other units than a rating's. As `1 − abs(S / V)² / limit²`, it shares all code with the ratings |

The first and the third were not written, so they have no measurement.

**Check.** `benchmarks.master_iteration` on one core of a busy machine, against 7f6e97a7, with equal iteration counts:

| CPU per iteration, in three alternating runs | 7f6e97a7 | With families |
|---|---|---|
| `case2000_goc` | 7.4, 8.2, 7.4 ms | 7.7, 7.6, 7.2 ms |
| `case10192_epigrids` | 36.1, 35.3, 35.2 ms | 38.8, 33.5, 32.3 ms |

`case118_ieee`, where Python's overhead dominates, took 2.6 and 2.8 ms in one run each.

The current limits were the first new family: one subclass, and two branches in the kernels of the ratings.

**Not provided.** A family can add edges to the factorization, but no vertices. Rows that span many buses, such as interfaces, reserves and post-outage flows, need those.
`Elimination` is where they would enter, and `MasterProblem` must then analyze the graph again when rows are added.

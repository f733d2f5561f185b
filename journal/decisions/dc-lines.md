# DC lines

**Problem.** A case with a DC line in service was refused, which excluded `case_RTS_GMLC` and `case_SyntheticUSA`.

**Ignore or solve.** MATPOWER's `runopf` ignores `mpc.dcline` until `toggle_dcline` is called. Ignoring it with a warning
would reproduce that objective (2,445.18 $/h in a three-bus test), but publish a dispatch for a network without the line.
The line is solved (2,441.29 $/h, as in MATPOWER after the call), and status 0 gives the other answer.

**Formulation.** MATPOWER's two generators and a linking equality would need a multiplier that belongs to no bus block.
Instead the flow is one variable that enters two balances. Eliminating it adds one edge to the KKT graph, between the two
active prices. Each converter is a generator row of the formulation only, so bounds, costs, warm starts and `gen.N` are
unchanged.

**Result.** Against MATPOWER 8.1 in Octave 10.3:

| Case | MATPOWER, $/h | This solver | Iterations |
|---|---|---|---|
| `t_case9_dcline` | 6518.894291 | 6518.894351 | 13 |
| `case_RTS_GMLC` | 231530.851329 | 231530.853000 | 15 |

All 73 cases of MATPOWER's `data/` that have costs now load; the other five are power flow cases. Of the 73:

| Count | Outcome |
|---|---|
| 39 | Within 5e-7 of MIPS |
| 1 | `case33mg`: 77.6902 against 77.6918, with MIPS at its default gradient and cost tolerances |
| 15 | Solved and verified; MIPS failed (3) or was not run because of the size (12) |
| 13 | Infeasible, and MIPS fails too |
| 1 | `case_SyntheticUSA`: infeasible at branch 39119, with or without its DC lines. MIPS was not run |
| 4 | Not converged: `case1197`, `case2848rte` and `case2868rte`, where MIPS fails too, and `case13659pegase` |

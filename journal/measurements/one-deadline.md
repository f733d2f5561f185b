# The secure day with one deadline

    python -m benchmarks.real_day --secure --feeders 2400 --seed 73523 --case CASE --hours 16.75-END

Each is one run from a cold start, with 100 contributions, on an idle machine with 32 virtual AMD EPYC cores. The seed was not used in development. The commit is 55fbf94c, and b9ffad89 ran under the same benchmark.
**The gate is missed: one forecast of `case13659_pegase` missed its deadline, and no network was run for a whole hour.** No contribution was excluded.

## `case10192_epigrids`

Every forecast had its plan, and none was cut short or had an unpriced excess.

| Forecast | b9ffad89, s | 55fbf94c, s | Iterations of the published solve | Objective, $/h |
|---|---|---|---|---|
| 16:45, cold | 44.0 | 46.2 | 77; 61 | 890,344; 890,460 |
| 16:50 | 11.3 | 19.2 | 24; 26 | 900,655; 900,653 |
| 16:55 | 21.4 | 28.7 | 114; 77 | 914,016; 913,956 |
| 17:00, with a generator's trip | 23.9 | 35.5 | 74; 80 | 958,324; 958,025 |

**A warm forecast takes 7-12 s longer,** and the median interval 618 core-seconds instead of 486. The required solve is the expected cause, but the other changes between the commits were not separated from it.

An earlier run of 6a0ddf92 (seed 73019, on a contended host) took 29-61 s against 11-17 s, and its cold forecast was cut short. Between the two runs, a suspicion of the plan stopped costing a third solve
where the required one refutes it.

## The harder networks

Every published result was cut short at the cutoff, is `unresolved`, lacks its plan, and says so. Each is the required solve's first solution: its first N-1 pass had not converged.

| Network | Forecast | Latency, s | Iterations | Objective, $/h | Penalties of outages, $/h | Unpriced: MVA; pu | Without a power flow |
|---|---|---|---|---|---|---|---|
| `case13659_pegase` | 16:45, cold | 85.6 | 318 | 2,239,156 | 14,072,164 | 5,874; 600 | 4 |
| | 16:50 | 85.6 | 319 | 2,355,090 | 4,065,902 | 3,814; 42 | 3 |
| | 16:55 | 85.6 | 150 | 2,460,588 | 3,118,767 | 716; 57 | 2 |
| | 17:00 | 85.7 | 225 | 2,421,092 | 3,693,237 | 464; 4 | 2 |
| | 17:05 | **Missed** | | | | | |
| | 17:10 | 85.7 | 287 | 2,376,100 | 3,688,618 | 4; 2 | 2 |
| | 17:15 | 85.6 | 254 | 2,389,418 | 3,306,632 | 20; 0 | 2 |
| `case19402_goc` | 16:45, cold | 85.6 | 43 | 519,952 | 7,016,511 | 390; 83 | 5 |
| | 16:50 | 85.6 | 139 | 595,369 | 3,201,650 | 9; 13 | 3 |

Each result leaves its N-1 rows to the next, so the excesses fall from one interval to the next. b9ffad89 was not run on these networks here.
For comparison, solves of `case13659_pegase` without a deadline or a plan, but with seed 73019, have objectives of 2.39-2.43 million $/h and penalties of 2.91-3.01 million, from 16:45 to 17:05.

## A proximal term in the required solve

The first runs above stall near their optimum. These are the iterations of the required solve's first run on `case13659_pegase`, with 2,400 feeders and seed 73019, each from a complete solve of the preceding forecast.

| Term from the first deferred screening on, $/h per MVA squared | 16:50 | 16:55 | 17:00 | 17:05 |
|---|---|---|---|---|
| None | 112 | 240 | 79 | 83 |
| 0.5 on Q | 66 | 39 | 66 | 69 |
| **1.5 on Q, and 0.15 on P** | 39 | 32 | 76 | 41 |

With the last, the cost with penalties is 0.3-1.1% lower, and the largest unpriced excess differs by at most 0.002. It was adopted after the runs above, and **its effect on the latency was not measured.**
Continued to its end, the solve of 16:50 has no unpriced excess after 92 iterations, and its prices after 129.
A cold run has no such term, since it must remain the plain solve. The stall of that plain solve, 318 iterations above, is what stands in the way next.

## The cost of the fixes in the morning

    python -m benchmarks.real_day --secure --feeders 2400 --seed 81177 --hours 11-11.25

Three alternating runs of each commit on 32 idle cores, both with the benchmark of 4cfe4c94, its 100 contributions and the same grid. Every forecast had its plan, and none was cut short.

| Commit | 11:00, cold, s | 11:05, s | 11:10, s |
|---|---|---|---|
| b9ffad89 | 40.4, 35.2, 36.3 | 14.2, 11.5, 12.3 | 9.3, 8.7, 8.1 |
| 4cfe4c94 | 54.1, 51.9, 51.3 | 19.4, 17.7, 18.2 | 14.5, 13.4, 13.2 |

**A warm forecast takes 1.54 times as long, and a cold one 1.43 times.** The second solve, the pricing run and the restoration of outages were not timed separately.

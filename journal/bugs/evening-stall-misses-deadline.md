# Secured solves stall at the evening peak, and forecasts miss their deadline

**Open.** **Found by** an independent test of the secure day at full size: 808a3c9c, `case10192_epigrids`, 2,400 feeders, seed 73519, from 14:45, without a fault.

**Symptom.** 18:15 was cut short at 89 s, without its plan and its 100 contributions. 18:20 and 18:25 missed their deadline of 90 s.
Rounds took 0.11-0.19 s, but the barrier stayed at one level for up to 87 of them: at 8·10⁻⁹ for 18:15, at 3·10⁻⁵ to 6·10⁻⁶ for 18:20, and at 4·10⁻⁶ and 4·10⁻⁷ for 18:25.
Each attempt was then replaced by one without the contributions, which discarded its work.

**Replay.** `LocalSolver` solved the stored tables and initial states from 18:10, which was cold. So its warm starts and N-1 rows differ from the cluster's.
It had shorter stalls, and none at 8·10⁻⁹. A cluster with another history published the same tables of 18:15 and 18:20 in 30 and 37 s. Every figure below is of one run, and counts are chaotic.

| Cause | Evidence |
|---|---|
| The cost weight is too large for the prices | Warm runs keep 0.1 at bus prices of up to 15,000 $/MWh, because carried rows raise `shortage_trigger_price` to twice the warm start's largest price. At 18:15, the master's mean stationarity residual stayed between 0.005 and 0.08 for 25 iterations. The largest ones were at a few buses, and the worst feeder varied |
| That run is then repeated | After it has converged, it restarts at a barrier of 0.1 and a weight of 0.01, for 16-32 further iterations |
| One feeder's mismatch holds the barrier | At a weight of 0.01, `m1_008` kept a mismatch of 4·10⁻³ pu for nine iterations with full steps, while the balances' residuals fell to 10⁻¹¹. The barrier stayed at 4·10⁻⁶ until a restoration. That feeder was not solved alone, so the cause is unknown |
| The plan's terms are dropped in stages | 18:15 had two complete solves, and 18:20 three. The ranges had caused an excess of an emergency limit |

| Iterations of each solve | 18:15 | 18:20 |
|---|---|---|
| b5dc9286 | 70, 87 | 66, 56, 60 |
| The same warm start, with a weight of at most 0.03 | | 49, 44, 46 |
| The same warm start, with 0.01 | | 49, 50, 47 |
| Starting at the shortage's weight if a warm price exceeds the unraised trigger | 40, 31 | 46, 48, 49 |
| b46a3660 | 27, 39 | 31, 107, 32 |

**Regression or not.** b46a3660 left the weight of 0.1 within five iterations in four of five solves, and kept it for 69 in the fifth. So the defect is older, but b5dc9286 kept that weight in all five.
The commit that changed this was not found. It is not the price of a reactive load in `ShortageMonitor` (2481ffdd): without that change, both solves of 18:15 have the same iteration counts and costs.
The step rules and the partial screenings were not tested separately.

**Costs differ too.** With penalties, 18:15 costs 3.57 million $/h at b46a3660 and 3.63 at b5dc9286, and 18:20 costs 2.84 and, with a weight of 0.03, 4.11.
At 18:20, b46a3660 dropped every term of the plan, and b5dc9286 [kept storage offers](dropped-terms-drain-storage.md). Their effect on later intervals was not measured.

**Partial fix.** The table's fourth row is adopted, and `test_warm_start_above_the_shortage_trigger_price_has_the_shortage_weight` fails without it. It removes neither the feeder's stall nor the repeated solves. It was not run on a cluster, on another network, or over the whole evening.

# Results were dearer than their documented cost allows

**Found by** a reading of this journal. A DER ran at 4 $/h more than the overload that it prevented would cost. Device moves cost up to 2.4·10⁻⁵ more than
holding, and continued until the fifth submission of one forecast.

**Cause.** A group of limits holds up to eight times its price, because a step's duals overshoot, and nothing revised that at the solution. The comparison with
holding was skipped for small losses, [to save iterations](../decisions/optimality.md#moves-against-holding).

**Fix.** A converged run releases each group whose duals exceed its price, and continues while its cost falls. Moves are compared with holding whenever
they can lose; `holding_tolerance` is removed. Both restore the saved solution unless they find a cheaper one, so neither can lose a result.
Without a move limit, no device moved after the second submission on 16 unseen grids.

**Cost.** Each row is one run of `real_day --local` before and after, on a shared machine. The same intervals were published.

| Workload | Published | Warm iterations: p50 | Core-seconds: p50 | Mean objective |
|---|---|---|---|---|
| `--feeders 200 --seed 8803 --hours 0-3 12-14` | 58 of 60 | 11, then 16 | 1.4, then 2.6 | 1.6·10⁻⁴ higher |
| `--as-found --feeders 200 --seed 8802 --hours 17-21` | 48 of 48 | 11, then 11; the maximum 15, then 29 | 2.6, then 3.0 | 1.1·10⁻⁴ higher |
| `--as-found --feeders 2400 --seed 8804 --hours 17.5-18` | 6 of 6 | 17, then 28; the maximum 19, then 43 | 30, then 67 | The same |

Each interval is optimized alone, so a chain that omits a move can cost more later. The objective also omits the excesses and the devices' operations.
Latency on an idle machine was not measured. `degraded_optimality --first-seed 88000 --grids 30` and `optimality --first-seed 88100 --grids 30` pass as before.

**Check against 09ab128,** on unseen seeds, together with the changes for [verdicts](excess-called-infeasible.md) and the [edge of feasibility](edge-of-feasibility.md). No case was lost.

| Benchmark | Solved by both | Iterations: 09ab128, then now |
|---|---|---|
| `ablation run --seeds 9931 --only`: `pglib`, `generated` and `flat` | 111 of 111 | 1,960, then 1,959 in total; the same objectives |
| The same: `real` | 33 of 33 | 468, then 744 in total; objectives up to 3.4·10⁻⁵ higher |
| The same: `found` | 30 of 30 | 458, then 523 in total; objectives from 5.2·10⁻³ lower to 2.1·10⁻⁴ higher |
| The same: `infeasible` | 5 of 5 verdicts | 108, then 122 in total |
| `convergence generated --seeds 9938 9939 --feeders 40 --forecasts 5` | 90 of 90 | Warm p50 8 and maximum 18 in both |
| `discrete intervals --seed 9932 --grids 4 --forecasts 30` | 120 of 120 | p50 10, then 17; 466, then 354 device steps |
| `discrete repeat --devices --seed 9937 --buses 200 --feeders 40 --nodes 100 400` | Every submission | 9 or 10, then 17 per repeat; 38, then no device steps |

Both miss the last benchmark's target of 8 iterations for a repeated forecast.

**Test.** `tests/solver/test_documented_costs.py`.

# Results were dearer than their documented cost allows

**Found by** a reading of this journal. A DER ran at 4 $/h more than the overload that it prevented would cost. Device moves cost up to 2.4·10⁻⁵ more than
holding, and continued until the fifth submission of one forecast.

**Cause.** A group of limits holds up to eight times its price, because a step's duals overshoot, and nothing revised that at the solution. The comparison with
holding was skipped for small losses, [to save iterations](optimality.md#moves-against-holding).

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

**Test.** `tests/solver/test_documented_costs.py`.

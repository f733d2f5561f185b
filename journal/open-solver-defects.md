# Open defects of the solver: reruns and reproductions

**Found by** a reading of this journal's admitted failures, and by independent tests of the solver. None below is fixed. Most need a change of
the iteration, which must be compared at full scale first. The reruns used 09ab128.

## No longer shown

| Earlier failure | Rerun |
|---|---|
| MATPOWER's `case2848rte` and `case2868rte` | All 18 problems of each converge, cold and warm |
| `case13659pegase`; `case30000_goc` at negative offers | Both intervals converge, cold and warm, at seed 1. `case13659pegase` was run with its own offers only |
| `case1197` | `infeasible` by a surplus of 7 MW in all 18 problems. Ipopt agrees |
| Exclusive voltage windows at seed 545 | The right verdict in 32 iterations, with 300 buses and 60 feeders. Not rerun at full scale |
| The real day at `secondary_cost_scale = 0`, seed 41, until 03:00 | No run fails to converge. 02:00 and 02:05 are `infeasible` by their ramp limits, as on [other nights](false-verdicts.md) |
| The optimality test's missing seed 4 | It matches Ipopt, and is in the test now |
| The price that differed with emergency limits | It is null now, and the test has that limit too |

## Reproduced

Each has a strict expected failure in `tests/solver/test_known_*.py`.

| Defect | What the reproduction showed |
|---|---|
| A surplus is called infeasible | Seeds 178 and 3923, of the first 5,000. Seed 178 is solved with 0.1% more or less load, but not with 1% less |
| A branch that needs a feeder beyond its emergency limits is called infeasible | One feeder of 3 MW at 0.89 pu or less. At 0.895 pu it is published |
| The edge of feasibility | [Mostly fixed](edge-of-feasibility.md). A generated grid of two feeders, seed 5, still fails at a feeder's threshold |
| A wye load behind a delta winding | It fails at 60, 90 and 120 kW |
| Whole tap positions | 6 of 28 regulator chains fail, each only in the last 0.002 pu before fractional taps are infeasible. A beam 100 times as wide does not help seed 13. Whether positions exist there is unknown, so the test accepts a result or a verdict |
| A feeder without a power flow | The reason names it, but is no verdict |
| Causes are omitted | A feeder's smaller kind of violation, and an imbalance below a tenth of the largest. Listing them all would list consequences too; telling the two apart takes another search without the listed causes |
| Limits are held above their price | A DER runs at about 4 $/h more than the overload that it prevents would cost |
| An emergency excess is cheap | An overload beyond its emergency limit rises from 8.45 to 9.07 A to hold a normal voltage limit |
| Moves cost more than holding | By up to 2.2e-5 with 20 generated feeders. One feeder showed none in 120 seeds |
| Devices move under a repeated forecast | Until the fifth submission, even without a move limit |

## Without a small reproduction

| Defect | Attempt |
|---|---|
| `--coupling exact` and `single-step` fail | Neither failed on 120 small random grids or with 60 feeders. At full scale, seed 301, both publish the cold forecast: `exact` in 21 iterations, and `single-step` in 77, after its first run fails. Warm forecasts were not rerun |
| The as-found peak of seed 9211; the failures and dear cold starts on `case1803_snem`; slow intervals on `case4661_sdet`; five solves of the ablation | Not rerun: they need full scale, or grids and seeds that were not kept |
| `case_SyntheticUSA` is called infeasible | Still so, by 513 MW. No outside check exists |
| A saddle point or false convergence passes the release check | Reasoned only; no input is known |
| The diagnosis's third search has no regression test | No two-bus surplus network that was tried is solved by it |

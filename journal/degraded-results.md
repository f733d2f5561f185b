# Degraded results

**Problem.** One infeasible feeder left a whole region without setpoints. The policy had to leave feasible cases
unchanged, exceed limits by as little as possible, keep taps moving, and keep a feeder's state a function of its requests.

## Options

| Option | Outcome |
|---|---|
| Soft limits with a steep penalty in every solve | Not built: it changes every ordinary result and the stopping test |
| Widen a feeder's whole band, sent in the START row | Not built: the cost then takes every node to the wider limit |
| Widen each violated limit alone, after the ordinary solve fails | Chosen (e8923a3). The limits are part of a feeder's setup, and a change begins a new attempt, so replay and standbys need nothing new |

The release check keeps the normal conditions and measures the excesses itself. The solver only tells it which feeders it
has widened, and which of those cannot meet their emergency limits.

## What failed

The runs use the real day with 200 public feeders and optimized taps. They are single runs on a busy machine, so only
their iteration counts compare.

- **Margins of 0.0001 pu and 0.1%, with every recovery run.** With two degraded feeders the solve had not ended after 90 s.
  The least violation pushes the whole transmission network to an extreme, and rounding the other feeders' taps puts that out of
  reach. Margins 2.5 times larger, raised fourfold after each single failed run, solved it in 137 iterations.
- **Larger margins alone.** With nine degraded feeders, 16 times the margins still failed. Taking the least violation at the
  bus voltages of an optimum without those feeders' limits published three intervals in 277-366 iterations.
- **The diagnosis's own penalties.** With 16 feeders at fault the master's balances yielded, by 3 Mvar at one bus, so the
  widened limits could not be met, and three of three intervals failed. Since 0e6566a the master's penalty is 30 times larger. On 23
  small cases and one test, that cut the fallbacks to fixed voltages from 8 to 2; a factor of 1,000 gave the same.
  One search on a two-bus grid did not converge at 30, so a failed search is repeated at 1 and 1,000.
- **Rounding at the least violation itself.** Beside an excess of 0.03 pu at a source node, which no tap changes, the
  substation tap stopped at 1.05 and left another node at 0.918 pu in every later interval. Rounding under limits that admit
  the fractional point costs one more search, and the tap now moves a step in each interval, up to its end at 1.08. The search is still a
  heuristic: in one interval it left a capacitor step out, which cost 0.004 pu.

## Runs of `benchmarks.degraded`

Each has three degraded intervals, unless stated. Every published result passed `verify_result`, and held no device.

| Code | Options | Degraded feeders | Iterations |
|---|---|---|---|
| e8923a3 | `--affected 12 --first 228 --seed 11` | 7 | 370, 293, 362 |
| e8923a3 | `--affected 12 --severe --first 90 --seed 13` | 8-9 | 349, 240, 340 |
| e8923a3 | `--affected 30 --severe --first 144 --seed 12` | 14-19 | 1,096, 386, failed as infeasible |
| e8923a3 | `--feeders 2400 --affected 3 --severe --first 216 --seed 14`, one interval | 3 | 504; 334 s with three processes, and 15.5 s for the next, ordinary interval |
| 0e6566a | `--affected 3 --severe --first 84 --seed 23` | 1 | 110, 130, 130 |
| 0e6566a | `--affected 12 --first 240 --seed 22` | 6-7 | 343, 366, 531 |
| 0e6566a | `--affected 12 --severe --first 156 --seed 21` | | The first interval did not converge; one of its solves took 1,545 |

The failure of seed 12 came from limits found at fixed bus voltages that the network could not hold. 0e6566a revises them in
the whole network; that interval was not run again.

## Open

- Both failures are near noon. With seed 12, the solve without the faulty feeders' limits alone took 624
  iterations. Fixing those feeders' devices in it, or widening their limits less, is untried.
- The first search repeats the failed solve's diagnosis, which costs 20-45 iterations, and every search starts cold.
- With more than a few feeders, both runs at the least violation usually fail, which wastes about half of the iterations.

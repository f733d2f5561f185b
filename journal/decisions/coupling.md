# How far feeders solve between master steps

## Options

| Coupling | Feeders between two master steps |
|---|---|
| `default` | Up to 16 Newton steps on the barrier problem, at a fixed barrier |
| `exact` | Up to 50 steps under a ten times stiffer elastic coupling, at every trial point of a line search |
| `single-step` | One Newton step |

## Measurements

`python -m benchmarks.couplings --seed 301` at commit `e770cc0`, on virtual machines with 8 AMD EPYC cores. The seed was
not used in development. Each coupling solves three consecutive forecasts, three times, alternating with the others.
Cells are master iterations / gather rounds / median seconds. The counts were the same in every repeat.

| Feeders | Coupling | First forecast, cold | Second | Third |
|---|---|---|---|---|
| 60 | `default` | 19 / 39 / 0.49 | 10 / 21 / 0.21 | 10 / 21 / 0.22 |
| 60 | `exact` | 19 / 34 / 0.72 | 11 / 19 / 0.33 | 11 / 12 / 0.19 |
| 60 | `single-step` | 47 / 95 / 0.76 | 71 / 133 / 0.90, after a failed warm start | 21 / 43 / 0.29 |
| 200 | `default` | 19 / 39 / 2.1 | 13 / 27 / 1.0 | 13 / 27 / 1.0 |
| 200 | `exact` | 23 / 32 / 3.0 | 14 / 15 / 1.1 | 13 / 14 / 1.1 |
| 200 | `single-step` | failed | failed | 74 / 149 / 3.6, cold |
| 2,400 | `default` | 37 / 38 / 14.9 | 19 / 20 / 5.3 | 17 / 18 / 4.6 |
| 2,400 | `exact` | failed after 60 iterations | failed after 228 | failed after 56 |
| 2,400 | `single-step` | failed after 45 iterations | failed after 40 | failed after 31 |

Grids have five buses per feeder. Until one forecast is solved, the next starts cold. Seconds compare only within one
size: on another machine of the same type the default's full-scale solves took three times as long.

Cold solves of the random grids of `benchmarks.optimality`, seeds 1000-1099:

| Coupling | Solved | Iterations, p50 and maximum | Rounds, p50 and maximum |
|---|---|---|---|
| `default` | 100 | 14, 65 | 29, 121 |
| `exact` | 98 | 14.5, 102 | 16, 687 |
| `single-step` | 95 | 26, 151 | 53, 304 |

PGLib's 14-bus case with the eight public feeders does not distinguish them: each takes 19 iterations, 39 rounds and 0.3 s.

At `bcbc937`, with a tighter stopping test, the order is the same. They solve 100, 99 and 96 of the random grids. On 200
feeders the three forecasts take 3.4 s with `default` and 10.5 s with `exact`, and `single-step` fails one. The public
feeders take 38 iterations with each.

## Decision

`default` is the only coupling that solved the full-scale grid.

- `exact` needs about half the rounds on a typical small solve, because it has no step-length exchange. Its cold solves
  are 40-50% slower, and its worst cases take hundreds of rounds.
- `single-step` has the cheapest iteration, but needs about twice as many, and fails more often as feeders are added.

The comparison favours the default in two ways. The safeguards in [convergence.md](convergence.md) were developed for
it, and only it has cautious attempts after a failed cold start. The failures are those of these implementations, and do
not show that either method cannot work. A trust-region version of `exact` was not built.

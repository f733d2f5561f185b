# The real day

## The problem

Every figure up to 234be93 came from our own generator, and the solver had been tuned on it. On a grid made of public
data it needed three to seven times the iterations, froze the devices in most results, and lost whole hours. A workload was
needed that nobody could tune the generator around, that carries state from one interval to the next as a control room
does, and that one command runs against any version.

## The workload

`testbed/real_day/` (9600412) writes it, and `python -m benchmarks.real_day` (6cebfa6) runs it.

| Part | Choice |
|---|---|
| Network | PGLib `case2000_goc` with 200 feeders, `case10192_epigrids` with 2,400; `--case` selects another |
| Feeders | Copies of eight public models: SMART-DS 30%, IEEE 123 20%, European LV 13%, IEEE 13 and EPRI ckt5 10% each, IEEE 34 and 37 7% each, IEEE 8500 3%. Each replaces part of a bus's load |
| DERs, per feeder | Rooftop PV at a fifth of the loads, a PV plant of 20-60% of the peak, and a two-hour battery of 12% that offers 25 $/MWh |
| Limits | 0.917-1.058 pu. `ampacity_scale` is 1.25 times the model's worst loading of a line, transformer or reactor at its peak, and at least 1 |
| Generators | A random 32% of the capacity is renewable, with `Pmin` 0: a third solar at 0 $/MWh, the rest wind at -15 $/MWh. The others ramp by 15% of `Pmax` per interval, and at least 5 MW |
| State | Ramp origins, tap and capacitor positions, and stored energy come from the last published result |

The cluster driver uses only the command line and the client, and the grid is written in a separate process. So
`PYTHONPATH=OLD/src` measures an old version with today's benchmark. On one machine, the cluster of 234be93 and `--local`
on the same solver gave the same iterations and objectives for 12:00 to 12:10.

## Baseline: 234be93

Seed 7, on a cluster with 32 workers on an otherwise idle machine with 32 AMD EPYC cores. These are **samples, run once
each**: every range starts cold, with the devices at the models' own positions and the batteries half full. Warm figures
are p50 and maximum. All 42 forecasts were published.

| Feeders | From | Warm forecasts | Latency, s | Iterations | Core-seconds per interval | Warm start abandoned | Tap steps (reversals) | Cold: s; iterations |
|---|---|---|---|---|---|---|---|---|
| 200 | 07:00 | 7 | 2.7; 5.4 | 64; 116 | 34; 51 | 2 | 3,438 (199) | 1.8; 35 |
| 200 | 12:00 | 7 | 3.2; 6.3 | 69; 181 | 34; 58 | 3 | 4,633 (202) | 5.1; 135 |
| 200 | 18:00 | 7 | 3.3; 3.9 | 76; 82 | 39; 42 | 5 | 2,593 (155) | 1.8; 32 |
| 2,400 | 07:00 | 5 | 15.9; 18.7 | 146; 184 | 289; 327 | 4 | 15,265 (0) | 7.0; 71 |
| 2,400 | 12:00 | 5 | 2.3; 2.4 | 13; 13 | 60; 62 | 0 | 597 (3) | 3.2; 18 |
| 2,400 | 18:00 | 5 | 13.2; 26.8 | 135; 263 | 242; 459 | 4 | 16,568 (0) | 5.5; 51 |

**Every abandoned warm start also froze every device**, 18 times in 36. So the tap counts understate what this solver
does when it optimizes: 260-1,800 steps per interval among the 658 devices of 200 feeders. 234be93 does not report held
devices, so the benchmark also counts the results in which no device moved.

Short samples flatter it, because a chain's device positions get worse. These chains at 200 feeders ran on the same kind
of machine, once each, for three hours or until 300 s had passed. Every failure is "did not converge", and counts as
infinite in the medians.

| From | Published | Warm p50: latency, s; iterations | Most iterations of a published one | No tap moved | Tap steps |
|---|---|---|---|---|---|
| 06:00 | 9 of 19 | infinite | 94 | 4 of 8 | 3,336 |
| 09:00 | 36 of 36 | 5.1; 95 | 360 | 26 of 35 | 5,120 |
| 12:00 | 35 of 36 | 6.3; 168 | 311 | 25 of 34 | 8,064 |
| 15:00 | 11 of 19 | 5.1; 121 | 127 | 5 of 10 | 5,498 |
| 18:00 | 9 of 21 | infinite | 82 | 6 of 8 | 2,593 |
| 21:00 | 35 of 36 | 5.1; 131 | 304 | 28 of 34 | 4,739 |
| All | **135 of 167** | | | **94 of 129** | 29,350 |

That is 228 tap steps per published warm result, or 839 per result in which a tap moved. Three chains were still failing
when they were stopped, since 07:00, 15:55 and 18:45. Those hours are feasible from a fresh start: 6ebc9a0 publishes the
first three forecasts from each of 07:00, 16:00 and 19:00. No whole day of 234be93 was run at either size.

One chain from midnight (`--local`, three processes, on a busy machine, so without timings) was stopped after 06:50:

| Forecasts | Published | Did not converge | Called infeasible | Warm iterations of the published: p50; maximum | Warm start abandoned; no tap moved |
|---|---|---|---|---|---|
| 83 | 40 | 36 | 7 | 105; 320 | 35; 35 of 39 |

It failed without a break from 02:20 to 05:05, and again from 06:10.

The outcome is chaotic. The cold solve of 12:00 took 92 iterations on one machine and 135 on another.

## What to know when comparing

- **The night of `case2000_goc` is probably infeasible from about 03:15 to 04:35.** An area around bus 1728 has more
  `Pmin` than it can export. Without feeders the network solves at 55% load, the day's minimum, with prices of -26 $/MWh
  and voltages at 0.9 pu, and is called infeasible at 52%. With feeders, the diagnosis finds a surplus of 14 MW at 03:45
  and 21 MW at 04:00; the two ends are extrapolated from that slope. These are local results, not proofs, and [such verdicts were later found false](../decisions/false-verdicts.md). The workload
  was left as it is. With `--load-floor 0.1`, 03:55 and 04:00 are published (ba2652b). `case10192_epigrids`,
  `case2312_goc` and `case3970_goc` solve without feeders down to 50% load.
- **Later versions solve a tighter problem** from the same files: transformer ratings are limits since 1200039, and the PV
  systems' default cut-in of 20% applies since 2e52b1f.

## Ipopt on hundreds of feeders

`benchmarks.optimality` gives its first ten grids 410-500 feeders of about 40 nodes, because 234be93 changed its rules
above 400 feeders and no comparison reached that size. Ipopt needs about 95 s for one such grid, and at
ba2652b seeds 0 to 2 agree with it within 5.1e-7. Where half of the
feeders also had their loads' edges moved inside the voltage limits, as a third of the small grids have, it stopped at
its limit of 500 iterations, after nine minutes in all. These grids therefore keep the generator's own edges.

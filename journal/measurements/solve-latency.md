# The latency of the globalized solver

## The problem

The [globalized solver](../decisions/globalization.md) (f49a5b1) had not been timed at full scale. It was required to be no slower than
234be93 on ordinary generated forecasts. The further targets, on 32 cores, were a generated warm p50 of 1.2 s and p99 of
3 s, a real-day p50 of 2 s and p99 of 5 s, 25 core-seconds per interval and 8 GiB. **All of them are missed.**

## Measurements

The method is that of [the main job](earlier-figures.md#the-main-job): three alternating runs on an idle machine with
32 cores, 15 warm forecasts per version. Cells are p50; maximum. Each row has a new seed, so rows do not isolate a change.

| Commit | Seed | Generated, s | Iterations | 234be93, s | Iterations | Real day, s |
|---|---|---|---|---|---|---|
| 7cf19c9 | 1501 | 4.3; 38.1 | 15; 285 | 2.6; 3.0 | 20; 28 | 3.2; 10.5 |
| 6cb06ca | 1502 | 3.2; 8.3 | 13; 46 | 2.7; 3.4 | 19; 27 | 3.3; 6.9 |
| 4b7c5bc | 1503 | 3.5; 5.3 | 16; 27 | 2.8; 3.1 | 21; 33 | 3.7; 5.4 |

The first run exposed a tail: six of 15 warm forecasts took 35-285 iterations, and the first forecast after a restart 188.
4b7c5bc addresses it with secant curvature across a load's kink. Seed 1501 was not timed again. In the last row's runs,
the virtual CPUs waited 6-48 s in all for their host, against 1-8 s in the shorter runs of 234be93.

## Where the time goes

A worker's profile before 6cb06ca (`cProfile`, 12,000 buses, 240 feeders, two warm forecasts, a loaded machine):

| Part | Share of the feeders' commands |
|---|---|
| Linearization and factorization kernel | 48% |
| Step kernels | 10% |
| Checkpoint | 9% |
| Reply | 5% |
| The rest: mostly the interpreter, and building the case's problem | 28% |

- Almost every feeder factors in almost every round: 1.0-1.7 times, and 2.4 times in the first step. A round costs
  1.1-1.8 core-seconds at full scale, and a rejected step twice that, because it repeats the linearization first.
- On the real day (200 feeders, 07:05 and 07:10), the one round that rounds the devices takes 22-28 factorizations per
  feeder, and 46% of the feeders' time. That is the largest single item.
- The master takes about 40 ms per iteration against 20, with 1.8 factorizations and 4 solves per step. The two
  evaluations of the corrector are 9% of a step, and assembling the network again is under 4%, so neither was changed.
- Deriving and applying every DER's initial state raised the load phase from 0.03 to 0.18 s. It could be prepared between
  forecasts; that was not tried.

## Changes and failures

| Change | Result |
|---|---|
| One copy per checkpoint instead of two; a retry reuses the checkpoint and the subproblem; an unshortened step skips the trust region's arithmetic (6cb06ca) | Bit-identical replies. Two warm forecasts on one core of a loaded machine, run once: 2.37 to 2.12 s in the feeders of a generated grid (240), and 3.54 to 3.56 s on the real day (200). That is within the noise; it was not isolated on the idle machine |
| `alternatives.predicted_replies` at full scale, 6cb06ca, seed 1502, without a cluster, run once | Slower. Warm: 3.9, 3.2 and 3.7 s in 18, 15 and 17 iterations, against 2.9, 2.4 and 2.5 s in 12, 10 and 10. Cold: 10.2 against 7.9 s |
| The guess that uneven feeder steps cause hedged replays | Wrong. No warm forecast of seeds 1502 and 1503 had a hedged request |

## The other development targets

| Measure | Target |
|---|---|
| Speed over Ipopt | 100 times with feeders, and 15 on one core; 10 without feeders |
| Added by a killed, paused or slow worker | 1 s |
| Added by a held reply, or a machine, storage node or etcd member lost on one host | 3 s |
| On separate machines, added by a lost worker machine; by the leader's | 1 s; 3 s |
| Slowdown of the priority grid by studies, readers or overload | 25% |
| `latest` during a solve, p99 | 20 ms |
| 1,000 readers at publication; 200 grids submitting at once | All served within 1 s; all published |
| Recovery after overload | 5 s |
| A forecast with 1,002 node processes | 20 s for release 0.1.0; then 3 s |

# Deferring feeders' steps

**Superseded.** A deferred reply carried the round's tag with the curvature of an older barrier: 27% of all replies, at
barriers up to 192 times larger. That breaks the guarantee that the master uses only replies to its present barrier, so
f49a5b1 removed it. `python -m benchmarks.alternatives.predicted_replies` still measures it; the figures for today's
solver are in [globalization.md](globalization.md#predicted-replies).

## Problem

Every feeder was factored in every round, yet the objective of a warm solve was final by about the ninth of 20
iterations. The later rounds served a few dozen feeders whose active limits still changed, and a solve with a long tail
cost 0.2 s for each further iteration.

## Options

Full scale, seeds 201 (morning) and 101 (clouds), means of a few warm forecasts, one run each. Pairs are master
iterations / factorizations per feeder.

| Option | Seed 201 | Seed 101 |
|---|---|---|
| Every feeder steps in every round | 20.0 / 28.7 | 18.7 / 26.5 |
| Defer while the estimated error is below the barrier | 24.2 / 19.0 | 23.5 / 17.7 |
| Also give the master's duals at least the primal step length (**chosen**) | 23.2 / 18.5 | 22.0 / 17.3 |

Four variants gained nothing. Always jumping to the master's point took 27.7 / 16.7, a ten times larger tolerance
28 / 17.2, a hundred times larger proximal term on all voltages 30 / 25.6, and a warm barrier of 1e-3 changed nothing.

## Why this design

A deferred feeder stays a deterministic function of its requests, so standbys, replay and hedging are unchanged. The
master sees an ordinary reply with a flag, and never stops on a flagged one, so the stopping test and the release check
still see real iterates.

The cost is three or four more iterations, most of them for the final flush. An iteration in which nine feeders of ten
defer takes a fifth of the time, which also makes a long tail cheap. About 12 of the 18 factorizations now fall in the
first seven rounds, where the active sets change.

Below 400 feeders the master asks for step lengths in a second exchange, and a round is too cheap for deferral to matter.

## The main job

Seeds 401-403, 100 forecasts each, ran twice with deferred steps, the rewritten kernel and the
[changes to the tail](convergence.md#the-tail-at-full-scale). Both runs published all 300, with the same iteration counts.

| Commit | Warm p50; p99; maximum, s | Cold, s | Baseline's warm p50, s |
|---|---|---|---|
| `cc6642e` | 2.6; 4.7; 6.9 | 4.7-4.9 | 9.3 |
| `9c260ea` | 2.6; 5.3; 9.0 | 4.7-7.4 | 9.2 |

In the second run the virtual CPUs waited up to five times longer for their host, which probably explains its maximum.

# Screening every outage in SIMD lanes

[The memory traffic](screening-traffic.md) later changed the sweep, the refilling of lanes and the fallback's factorization.

All times are CPU on a shared 32-core AMD EPYC with AVX-512, at a load of 35 to 95. A sweep is bound by memory, so its neighbours matter: the same run of
case10192_epigrids took between 0.19 and 0.60 ms per outage. Ranges are three runs. Nothing was timed on an idle machine, or on 32 workers.

## The problem

[Newton's method](contingencies.md) took 18-26 ms per outage at 10,000 buses, or 350 core-seconds per screening. A secure dispatch screens two or three times
in each solve. The target was 0.5 ms, and 1 ms with the release check, without a filter: a prototype showed that DC factors miss 60 of 66 outages with voltage violations.

## The design

Sixteen outages run in the lanes of one vector and share the intact network's factors, in 2x2 blocks. Woodbury's correction for an outage's two buses is applied between the
forward and the backward substitution. A generator at a reactive limit stays a voltage source in the matrix, and gets a change of its setpoint from a dense dQ/dV.
A bridge opens only at its surviving end. A lane that converges takes the next outage. Newton's method decides the lanes that fail.

| Choice | Alternative | Why |
|---|---|---|
| Phasors and mismatches in float64, steps in float32 | The prototype: all float32, as deviations | Its tolerance was 1e-4 pu, and an admittance of 1e5 pu rounds to more than that. Rectangular currents need 4 multiply-adds per terminal and no sine, which pays for the doubled width. The tolerance stays 1e-6 pu, and the tests reach 1e-9 in the lanes |
| A tolerance of 1e-6 pu | 1e-5; 1e-4 | They take 2.75 and 2.20 steps instead of 3.17 on case10192, and 3.46 and 2.91 instead of 4.11 on case10000_goc. 1e-4 missed one violation of 5,911 on case9241_pegase. It is `mismatch_tolerance_pu`, if 30% of the time is ever needed |
| Sensitivities of 512 outages at a time, solved on their paths in the elimination tree | Of every bus in advance | That is 200 MB per worker with 1,291 controlled buses. Preparing a point takes 35-85 ms, and up to 0.1 s more for a new graph |
| Python drives each sweep | One kernel | It costs 0.1 ms of a sweep's 1.2, and lets a worker interrupt a shard, and the release check consume states, without callbacks |
| The graph search only for outages that stop a converter, split an island in halves or remove its last generator | For all | It takes over 1 ms. Bridges are ranges of a depth-first order |

## Results

`benchmarks.contingencies CASE --timed-outages 100`, at each optimum, in ms per outage. lightsim2grid 1.3.2 uses KLU and no reactive limits.

| Network | Outages | Lanes and fallbacks | With the release check | Newton | lightsim2grid | Steps | Fallbacks |
|---|---|---|---|---|---|---|---|
| case10192_epigrids | 17,725 | 0.21-0.32 | 0.64-0.77 | 12-18 | 36-46 | 3.2 | 0 |
| case9591_goc | 16,280 | 0.26-0.34 | 0.69-0.98 | 13-16 | 44-56 | 2.9 | 2 |
| Generated, 12,000 buses | 18,959 | 0.24-0.56 | 0.87-1.04 | 11-24 | 19-32 | 3.0 | 7 |
| case8387_pegase | 16,426 | 0.48-0.68 | 0.93-1.32 | 10-16 | 12-15 | 4.1 | 13 |
| case10000_goc | 15,209 | 0.43-1.05 | 1.22-1.86 | 15-21 | 22-29 | 4.1 | 10 |
| case9241_pegase | 17,494 | 0.76-0.95 | 0.85-1.07 | 10-17 | 14-17 | 4.1 | 28 |

**The target is met on the first two, and missed in most runs on networks with over 1,000 controlled buses.** Three more runs of the last three gave 0.36-0.67, 0.41-0.64 and 0.40-0.98 ms.
case13659_pegase takes 0.69-0.90 ms. case10480_goc takes 0.85-1.28 ms, of which 0.5-0.8 are its 80 collapses. On a cluster with three workers, the generated grid
took 5.2 s and 13 core-seconds, against 60 s and 274 on five before.

**Roofline.** A sweep of case10192 needs 0.37 ms of multiply-adds and 0.34 ms of memory traffic at one core's measured peaks, which is 0.07 ms per outage. It takes 1.2 ms.
The fastest tenth of the calls take 0.43 ms for the substitutions, 0.16 for the mismatches, 0.19 for the limits and 0.10 for the controls.
With AVX2 only, the case took 0.38 ms per outage, and 0.32 with AVX-512 right afterwards. Compilation takes 30 s, with the fallback's kernels.

**Against Newton's method at 7d6e674d, on every outage.** These networks were not used for any choice:

| Network | Outages | Other status | Violations | Missed; added | Largest difference |
|---|---|---|---|---|---|
| case2383wp_k__api, case4020_goc, case5658_epigrids | 20,109 | 0 | 753 | 0; 0 | 0.001 MVA, 1e-5 pu |
| case6470_rte | 9,766 | 0 | 3,688 | 0; 0 | 0.44 MVA, 1e-5 pu |
| case8387_pegase | 16,426 | 0 | 124,122 | 1; 0 | 1.1 MVA, 2e-5 pu |
| case9591_goc | 16,280 | 0 | 664 | 0; 0 | 0.001 MVA, 2e-5 pu |
| Generated | 18,959 | 0 | 19,151 | 0; 1 | 0.18 MVA, 1e-5 pu |

The two pairs lie on their thresholds. On 71 other PGLib cases, the lanes solve two outages that Newton's method and lightsim2grid do not, and the release check accepts both.
In 955 random networks of up to 18 buses with islands, DC lines, units and switched shunts, 22 of 10,765 outages differ: each had a "solution" at 2.9-6 pu, and is now `not_converged`.

## What changed after the first version

**Reactive limits were half of the time** on case10000_goc, where 54 buses are at a limit on average and 334 at the 99th percentile. Scalar scans of all buses, a dense prediction
and short dot products became SIMD scans, a prediction without derivatives below 1e-4, and an LU in panels. They were changed together. The controls fell from 2.8 to 1.5 times the
substitutions' time (case9241_pegase: from 2.7 to 1.6), with the same step counts.

**Hopeless fallbacks used all 60 iterations.** Of 24,379 traces, the 23,491 that converged took at most 20, with at most 4 steps that failed to halve the mismatch, 3 visits of one set of modes and
3 returns of one bus. Stopping beyond 6, 3 and 3 changes none of them. Allowing one visit would fail 27, and two visits 2. The 888 others end after 22 iterations by the stalls alone,
and after 11-17 with stricter limits on visits than the chosen one. A failure on case9241_pegase costs about 0.05 s instead of 0.3; case10480_goc, whose modes cycle slowly, gains only half.

**The lanes found unstable solutions.** In 10 outages of case10480_goc they differed from Newton's method by up to 0.014 pu, although both obeyed every rule. In eight, dQ/dV of the limited buses had a negative pivot.
Such a lane now falls back, which affects 19 outages there and none on four other networks. The other two remain, at 0.007 pu; lightsim2grid agrees with the lanes on both.

## What failed, and what is left

- Huge pages for the lanes' arrays gained 1-2% in interleaved runs.
- I expected the 2x2 LU to speed up the fallback. A complete factorization takes 7-10 ms on case10480_goc, and the partial one of `BlockLDL` 3.5 ms on average, so the fallback keeps it.
- Not tried: checking limits inside the mismatch pass (a fifth of the memory traffic), and releasing a bus without refactoring the dense LU (which is a fifth of the lanes' time on case9241_pegase).

## On the cluster

One mechanism serves a case's passes and the screening of a published result. Before, the operating point was a blob, which would now mean an fsync and megabytes of garbage in every pass.
It travels in the request instead, in three parts of which workers keep the branches and the buses. Replies are arrays, and no state leaves its worker.

Shards are interleaved, because collapses are neighbours, and there are two per worker, because a shard's last lanes run almost alone. A shard runs with the priority of a hedge, and yields after each
sweep, so a copy that nobody awaits cannot delay the next round. On one machine, the solver forks after it has factored the point, and the processes inherit the factors.

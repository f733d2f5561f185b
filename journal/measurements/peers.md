# Speed against Ipopt

## Method

`python -m benchmarks.peers` at commit `e770cc0`, seed 1, cold solves, with a time limit of 24 minutes per run. Sizes and
Ipopt's settings were divided among virtual machines with 8 AMD EPYC cores and 32 GiB. Every ratio compares runs on one
machine. The same solve took up to twice as long on another machine, and repeats on one machine differed by up to 60%,
so ratios are given to two digits.

Ipopt 3.14.19 uses MUMPS on one core, and its time excludes building the model. HSL solvers were not tried, and would
probably lower the ratios. The time of `tdopf` includes encoding and verifying the result.

## Monolithic Ipopt

The targets are 100 times at the largest common size, and 15 times on one core each. Grids have five buses per feeder.
Times are medians.

| Feeders | Nodes | Runs | Settings tried | Ipopt, s (iterations) | 8 cores, s (iterations) | 1 core, s | Ratio, 8 cores | Ratio, 1 core |
|---|---|---|---|---|---|---|---|---|
| 2 | 3,361 | 3 | 5 | 3.4 (30) | 0.13 (15) | 0.15 | 27 | 22 |
| 8 | 15,268 | 3 | 5 | 58 (92) | 0.50 (24) | 0.76 | 120 | 76 |
| 24 | 42,267 | 2 | 5 | 134 (92) | 0.41 (21) | 1.04 | 320 | 130 |
| 40 | 67,288 | 1 | 2 | 202 (85) | 0.71 (20) | 1.99 | 290 | 100 |
| 60 | 101,123 | 1 | 3 | 438 (128) | 0.92 (17) | 1.95 | 480 | 220 |
| **120** | 208,476 | 1 | 2 | 1,355 (150) | 1.11 (19) | 3.82 | **1,200** | **350** |
| 200 | 357,531 | 1 | 1 | over 1,440 | 1.68 (21) | 7.22 | | |

The fastest setting was AMD ordering without MUMPS scaling, except at 2 feeders, where it was the adaptive barrier. At
120 feeders the adaptive barrier reached the time limit, and the run that finished used 6.2 GiB. `tdopf` solved 400
feeders in 2.4 s, or 10.9 s on one core; Ipopt was stopped early there.

The two objectives in each row agree within 1e-6. Ipopt solves a model with smoothed load edges here, so
[the oracle](oracle.md) is the test of optimality.

## Ipopt per feeder under an Ipopt master

| Feeders | Result, on one core | `tdopf`, one core |
|---|---|---|
| 2 | 135 s and 43 master iterations | 0.12 s |
| 8 | Time limit reached after 128 master iterations, still at a barrier of 1 | 0.59 s |

This peer is our own implementation, and is 40 times slower than monolithic Ipopt on 2 feeders.

## Transmission only

The target is 10 times. All five settings ran once, and the fastest ran twice.

| Case | Fastest setting | Ipopt, s (iterations) | 8 cores, s (iterations) | 1 core, s | Ratio, 8 cores | Ratio, 1 core | Objective above Ipopt's |
|---|---|---|---|---|---|---|---|
| 9241_pegase | no scaling | 27.9 (91) | 0.44 (33) | 0.47 | 63 | 59 | 1.3e-6 |
| 9591_goc | adaptive barrier | 19.6 (41) | 0.47 (17) | 0.60 | 42 | 33 | 1.7e-7 |
| 10000_goc | no scaling | 16.7 (81) | 0.29 (25) | 0.34 | 57 | 50 | 5.9e-7 |
| 10192_epigrids | adaptive barrier | 28.0 (53) | 0.47 (17) | 0.49 | 60 | 57 | 1.8e-7 |
| 10480_goc | adaptive barrier | 23.2 (58) | 0.34 (18) | 0.61 | 68 | 38 | 1.4e-7 |
| 13659_pegase | no scaling | 23.9 (81) | 0.51 (33) | 0.49 | 47 | 49 | 1.9e-6 |

## Tolerances

Ipopt's `tol` and `constr_viol_tol` are 1e-8 above, which is tighter than our stopping test and favours `tdopf`. With
1e-6 and 1e-7, one run each:

| Grid | Ipopt, s (iterations) | Ratio, 8 cores | Ratio, 1 core |
|---|---|---|---|
| 8 feeders | 37 (65) | 120 | 74 |
| 24 feeders | 135 (80) | 240 | 130 |
| 60 feeders | 395 (121) | 940 | 280 |
| 9241_pegase | 28.6 (88) | 80 | 65 |
| 9591_goc | 10.0 (38) | 23 | 19 |

The targets still hold. On the three combined grids Ipopt's objective is then 1e-6 to 7e-6 above ours.

Commit `ffdc53b` later tightened our stopping test, and the median PGLib case went from 17 iterations to 19. The
comparison was not repeated after it.

## With the rewritten feeder kernel

At `9c260ea`, one run each while tests ran on other cores, Ipopt's fastest setting took 42 s for 8 feeders and 1,245 s
for 120. `tdopf` took 0.22 and 0.45 s on 8 cores, and 0.25 and 2.2 s on one. On the six PGLib networks it was 19 to 61
times faster. Ipopt per feeder was not run again.

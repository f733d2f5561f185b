# Speed against Ipopt and lightsim2grid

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

## Plain, N-1 and multi-period problems, and lightsim2grid, at `7babdcbb`

The source is that of `7babdcbb`; the benchmarks' timing output was added with this section. All times are CPU seconds on one
core of a 32-core AMD EPYC machine, whose load was 20-110, for most runs at `nice -n 19`. Repeats of `tdopf` differ by up to 70%, and
Ipopt's by up to 10%. Ipopt's limit is 300 s per solve. Its time excludes building the model, and it uses MUMPS; HSL was not tried.

`LocalSolver` forks a process even for one core, so `time.process_time` alone would have omitted the feeders. `read_cpu_clock` adds them.

### Plain

    peers --feeders 8 --pglib 10192_epigrids --no-nested --setting "AMD, no MUMPS scaling" --setting "AMD, adaptive barrier" --time-limit 300 --seed 97201
    peers --feeders 40 --pglib "" --no-nested --setting "AMD, no MUMPS scaling" --repeats 1 --time-limit 300 --seed 97201

Both start cold, and `tdopf`'s time includes verification. The two settings are those that were fastest above. Ipopt's `tol` is 1e-8; see [Tolerances](#tolerances).

| Problem | Ipopt, s (iterations) | Its other setting, s | `tdopf`, s (iterations) | Ratio of medians | Objective against Ipopt's |
|---|---|---|---|---|---|
| 8 feeders, 12,582 nodes | 20.9, 19.8, 19.4 (45), no scaling | 26.1 | 0.23, 0.22, 0.21 (13) | 88 | -3e-8 |
| 40 feeders, 65,971 nodes | 239 (94), no scaling | Not run | 0.60 (13) | 400 | +1.3e-7 |
| `10192_epigrids`, no feeders | 22.8, 23.5, 23.5 (53), adaptive barrier | 30.6 | 1.27, 1.39, 1.23 (19) | 18 | +2.2e-6 |

No larger grid was tried.

### N-1

    security timing CASE --count COUNT --seed 97202 --time-limit 300 --setting SETTING

These networks have no feeders. `tdopf` starts cold, and its time includes its screenings but no release check. **Ipopt starts from `tdopf`'s result** and its
states after the outages. It solves once for each assignment of reactive modes, and its first solve has those of that result. The ratio uses only the first solve.

| Case | Outages | Ipopt's first solve, s | All its solves, s | `tdopf`, s | Ratio | Cost with penalties against Ipopt's last |
|---|---|---|---|---|---|---|
| `24_ieee_rts`, adaptive barrier | 71 | 12.9, 12.7, 12.5 | 40, 38, 41 (4 solves) | 0.056, 0.093, 0.058 | 220 | -4.8e-6 |
| `57_ieee`, no scaling | 87 | 62.6 | 213 (7 solves) | **7.7** | **8** | -6.1e-4 |
| `73_ieee_rts`, no scaling | 219 | Not finished in 300 | | 0.10 | | |

On `24_ieee_rts`, the first solve took 16.7 s with AMD, 15.5 without scaling, 14.1 with the adaptive barrier and 17.5 with METIS, in one run each.
The two larger cases ran only without scaling, which had the least total time. The adaptive barrier might take a tenth off their first solve.

`57_ieee` cannot be secured: it costs 574,634 $/h with penalties, against a plain optimum of 37,589 at the case's own loads. `tdopf` takes 75 times as long there
as on the larger `73_ieee_rts`, and took 6.7 s in another run. The cause was not examined.

### Multi-period

    plan_regret --cold --feeders COUNT --hours 18 --seed 97203 --time-limit 300 --setting "AMD, no MUMPS scaling"

RTS-GMLC with IEEE feeders, ramp limits and batteries, over five intervals that cover an hour of look-ahead. Neither has a warm start. `tdopf` plans with reduced feeders, and
solves and verifies only the binding interval exactly. Ipopt has the exact feeders in all five, so the regret of the binding setpoints is the test of agreement.

| Feeders | Ipopt, s | `tdopf`, s | Ratio | Regret |
|---|---|---|---|---|
| 12 (`--hours 18 18 18`) | 16.9, 15.4, 16.3 | 0.36, 0.28, 0.47 | 45 | 1.0e-7 |
| 24 | 33.4 | 0.58 | 58 | 5.8e-8 |
| 40 | Reached the benchmark's limit of 200 iterations, before the time limit | 1.31 | | |
| 48 | `Infeasible_Problem_Detected` | 1.46 | | |

With 12 feeders, Ipopt took 15.6 s without scaling, 17.6 with it and 26.2 with METIS, always with the adaptive barrier. A higher iteration limit was not tried.
At 40 and 48 feeders `tdopf`'s binding interval passed the release check, but nothing independent confirms that the whole horizon is feasible.

### lightsim2grid

    contingencies 10192_epigrids 10000_goc 9241_pegase --timed-outages 100 --compared-outages 20

CPU ms per outage, in three alternating repeats. `tdopf` screens every outage. lightsim2grid 1.3.2 with KLU solves a sample of 100, without reactive limits or islanding.

| Case | Outages | Screening | With the release check | lightsim2grid | Ratio of medians, with the check | Largest difference in 20 outages: pu; MVA |
|---|---|---|---|---|---|---|
| `10192_epigrids` | 17,725 | 0.42, 0.44, 0.55 | 0.68, 0.71, 0.78 | 46, 51, 53 | 71 | 3.4e-5; 0.06 |
| `10000_goc` | 15,209 | 0.97, 0.95, 0.97 | 1.20, 1.28, 1.29 | 35, 34, 35 | 27 | 6.1e-4; 0.34 |
| `9241_pegase` | 17,494 | 0.71, 0.69, 0.90 | 1.17, 0.85, 1.20 | 21, 26, 29 | 22 | 8.7e-5; 0.17 |

The last two miss the targets of 0.5 ms, and 1 ms with the check. Their 2 and 15 outages without a power flow have none in lightsim2grid either.
On an idle machine lightsim2grid had taken 29-33 ms on the first case, and `tdopf` 0.71-0.80 with the check, so the load probably raises that ratio.

### Convergence and optimality on unseen seeds

At the same commit, with `--processes 1`, in one run each. All but the first are smaller than the commands' defaults.

| Command | Outcome | Iterations |
|---|---|---|
| `pglib` | 198 of 198 within 1e-4 of the published objective | p50 18, p90 27, maximum 92 |
| `convergence generated --seeds 97204 --feeders 40 420` | 162 of 162 published | Warm p50 and maximum: 9 and 21 at 40 feeders, 11 and 33 at 420. Cold: at most 26 |
| `discrete intervals --seed 97206 --grids 3` | 600 of 600 published, none with held devices | p50 16, p99 25, maximum 28 |
| `optimality --first-seed 97220 --grids 30 --many-feeder-grids 0` | 29 within 4e-8 of Ipopt's minimum. On one, Ipopt's cold start fails, and it confirms a local minimum | |
| `infeasible --seed 97205 --buses 500 --feeders 100 --repeats 1` | All 10 verdicts name every cause and no bystander. Nine take at most 1.5 times a cold solve. **`threshold f0058` takes 5.1 times, and misses the target of 2** | 14-40, and 363 for that one |

Two results were repeated at `791859b1`. There `threshold f0058` takes 194 iterations and 3.1 times a cold solve, so that miss is older, but has grown. The other two thresholds take the same
iterations at both commits. On the first grid of `discrete intervals`, the mean is 16.5 iterations at `791859b1` and 16.2 at `7babdcbb`, at the same mean cost. The median of 9 that an earlier release had on seed 9508 was not measured again.

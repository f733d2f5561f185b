# The figures of earlier commits

This is the text of `docs/performance.md` at 791859b1, without its introduction. "Earlier release" means a commit before 7f6e97a7, and figures that name no commit are of 6fac3aa.
[Performance](../../docs/performance.md) has the current figures.

## Against the targets

All have 2,400 feeders on 32 cores, start cold on a new cluster, and use seeds that were not used in development. Every forecast was published, and on the secure day with its plan.
**These are runs of six to nine warm forecasts. No whole day has been run at these commits,** so no p99 is measured.

| Workload | Commit; runs | Warm latency: p50; maximum, s | Target: p50; p99, s | The hardware's limit, s | Cold latency, s |
|---|---|---|---|---|---|
| [Generated](#the-main-job) | `b575975e`; 1 | 1.9; 2.1 | 1.2; 1.7: missed | 0.4 | 3.6 |
| [As-found](#the-as-found-day), from 16:30 | `0ba49240`; 1 | 3.7; 6.4 | 2; 5: missed | 0.7 | 11 |
| As-found, from 19:15, with a generator out | `a6c66406` and `90e49036`; 1 each | 5.1-7.4; 12.1 | The same: missed | | 34 |
| With N-1 and reserves, from 16:20 | `89d886bb`; 3 | 7.1-7.7; 13.0 | 5; 20: p50 missed | 1.8 | 18-20 |
| [The secure day](#the-secure-day), from 16:30 | `0ba49240` and `13af1f80`; 1 each | 19-21; 36 | 10; 30: missed | 1.7, without the plan | 54-57; the target is 60 |

The limit is the arithmetic and memory time of the factorizations that the forecasts made. `time_breakdown` measures it and each phase, and
[the journal](time-breakdown.md) has its tables. On the secure day, 9-11 s of a mean of 22 s are the plan, which runs on the coordinator alone.

| Other targets | Measured | Command |
|---|---|---|
| With 128 cores, the slowest forecast takes 0.6 of its time on 32 | Missed: 17.8 s against 13.1 s, with N-1 and reserves on 16 and 4 machines. One run each, the first with a contended leader | `time_breakdown.remote` |
| Three idle hosts use 20 core-seconds per interval | Missed: 35-40 in three runs | `idle_cpu --seconds 35 --delay 12` |
| At 80 ms between sites, a small forecast takes 2.5 s and a read 0.3 s | Met: medians of 1.8-2.0 s and at most 2.47 s; reads take at most 0.26 s | `sites --round-trips 80 --modes auto` |
| 2,400 operators have their setpoints within 2 s of a publication | Met: at most 1.21 s in three runs. Their 2,400 contributions add 0.3-0.7 s to the forecast | `operators` |
| One element's day is read within 2 s | Met: 0.8-1.1 s, at `451211c9` | `live_state series` |
| Switching one feeder adds under 1 s | 0.2 and 0.5 s in two runs on three busy cores, which is within their noise | `live_state switching` |

## The real day

The grid is public data: PGLib's `case10192_epigrids` with 2,400 copies of eight public feeders, PV, batteries, wind at
-15 $/MWh, ramp limits and optimized taps. Its limits are widened until every feeder can meet them. Each result sets the next
forecast's ramp origins, device positions and stored energy. The [journal](real-day.md) describes the workload.

**Earlier release,** before [fixes that slowed public feeders](cost-of-the-fixes.md). Each command ran once, and each range of hours starts cold on a new cluster. The small grid, on `case2000_goc`, shared its machine with other work.

| `real_day` with | Published within 90 s | Warm latency: p50; p99; maximum | Warm iterations: the same | Cold latency |
|---|---|---|---|---|
| `--feeders 2400 --seed 9502 --hours 0-12 12-24` | 288 of 288 | 0.9; 1.9; 2.0 s | 10; 26; 27 | 2.2-2.4 s |
| `--feeders 200 --seed 9504 --processes 4` | **286 of 288** | 0.4; 5.2 s; not published | 10; 133; not published | 2.6 s |

The small grid's night has a reactive surplus, which [look-ahead](../decisions/plan-night-crossing.md) anticipates. Without it, 01:20 did not converge, and at 01:25 the ramp limits were [infeasible](../../docs/failures.md#infeasible).

## The as-found day

The real day with the feeders' own ratings, 0.95-1.05 pu, emergency limits, a line outage and a generator trip. A quarter of its
feeders are copies of six further utility models, one of them meshed. Its results are [degraded](../../docs/reference/degraded-results.md).
Run it with `real_day --as-found --feeders 2400`. Its hardest hour is the evening peak, with a generator out.

On that afternoon without `[shortage]`, the release `7f6e97a7` took 6.5 s and 46 iterations at the median, and `a6c66406` 4.1 s and 16, at a cost 0.07% higher ([one run each](one-run-at-full-scale.md)).

## The secure day

`real_day --secure --feeders 2400` adds [N-1 security](../../docs/reference/security.md) for 17,725 outages, a [reserve](../../docs/reference/reserves.md), interface limits and an hour of [look-ahead](../../docs/reference/look-ahead.md) to the as-found day.
`--look-ahead 0` omits the last. Its results are `overloaded`. At the evening peak, an interface's hard limit can shed several hundred MW.

On six PGLib networks of 2,746-19,402 buses that were not used in development, none of 115 results had an unpriced excess above 1%, and nine had more outages without a power flow than the plain optimum (`security intervals`).
A plan's regret against a multi-period Ipopt is at most 8.2·10⁻⁷ of the horizon's cost in [11 small cases](../decisions/plan-solver.md#the-transfer) (`plan_regret`).

## The main job

`main_job --forecasts 10 --idle-seconds 4` at full scale, on seed 92203. Ranges are over two alternating runs on new clusters.

| Measure | The release `7f6e97a7` | `a6c66406` |
|---|---|---|
| Warm latency: p50; maximum | 2.0-2.2 s; 2.3-2.5 s | 2.2 s; 2.4-2.5 s |
| Core-seconds per warm solve: p50 | 37 | 40 |
| Memory (PSS) | 8.4 GiB | 8.8 GiB |
| `grid add`, until the workers have loaded the grid | 35-36 s | 37-40 s |

**Earlier release.** On four cores (`--workers 4 --forecasts 4`, one run at `43533b5`), a warm forecast took 5.2 s at the median, a cold one 11 s, and `grid add` 103 s.

## Against Ipopt

`peers --feeders 2,8,24 --pglib 9241_pegase,10000_goc,10192_epigrids --no-nested --tuning-limit 2 --seed 9303`
at commit `0f23925`,
on a busy machine. Both solvers start cold on one core; times are medians of three. Ipopt uses MUMPS and the fastest of five
settings, chosen at two feeders and for each PGLib network.

| Problem | Ipopt | `tdopf` |
|---|---|---|
| 2 feeders, 3,319 nodes | 3.6 s (one run) | 0.05 s |
| 8 feeders, 19,322 nodes | 22 s | 0.20 s |
| 24 feeders, 44,060 nodes | 101 s | 0.28 s |
| Three PGLib networks of 9,000-10,000 buses, without feeders | 17-25 s | 0.9-1.1 s |

With its default secondary costs, `tdopf`'s objective differs from Ipopt's by at most 7·10⁻⁷ with feeders, and 1.1·10⁻⁵ without.

## Convergence and optimality

Master iterations, without a cluster, in one run each.

| Command | Solved | Warm: p50; p99; maximum |
|---|---|---|
| `convergence generated --seeds 9507 --feeders 420`, under zero, negative, capped and changing offers | 81 of 81 | 12; 29; 29 |
| `convergence pglib --seeds 9507 --max-buses 7000` | 576 of 576 | 16; 51; 129 |
| `discrete intervals --seed 9508`, with optimized devices | 2,000 of 2,000 | 9; 14; 25, with the cold ones |

`pglib` solves all 198 cases, in 18 iterations at the median and at most 107.

With the present release, `shortages --seed 8471 --max-buses 3100` sheds load on 94 stressed PGLib networks. A new [shortage](../../docs/reference/shortages.md) takes 28 iterations at the median, a continuing
one 7, and the interval after it 23. At full scale, on an input that was used in development, they take 37 and 22-37. With 40 or 100 as-found feeders, a new one [takes](../decisions/priced-shortages.md#check) 30-51, and a continuing one 21-38.

`optimality --first-seed 9600` agrees with monolithic Ipopt within 10⁻⁶ on 95 of 100 small grids. The others are local minima too: two are cheaper,
two dearer by at most 3.6·10⁻⁶, and on one Ipopt's cold start fails.
`degraded_optimality --first-seed 9500` agrees with Ipopt within 10⁻⁶ on 49 of 50 grids with priced excesses, measured while emergency limits were priced too. On the other, Ipopt's cold start fails,
and it confirms a local minimum.

The solver is weakest in these cases:

- **At the edge of feasibility,** such as a night with a surplus of power, or a limit that can barely be met. A feasible forecast can take
  hundreds of iterations, or end as `did not converge`.
- **With many feeders beyond their limits on a congested network,** as at [the as-found day's peak](#the-as-found-day).
- **With most offers negative,** which rewards losses. A full-scale grid takes 19-35 warm iterations instead of 10-15 (`ablation run --full-scale --seeds 9505`).
- **With `secondary_cost_scale = 0` and most offers zero.** The same grid takes 43-148 iterations.

## Scaling

`remote_job` at commit `391d02f`, with the workers on eight-core machines and the other roles on further ones. The
[journal](../decisions/packed-forecasts.md) has the layout and every sample.

| Grid | Workers; their cores | Warm latency: median; maximum, s | Samples |
|---|---|---|---|
| Full scale, seed 6113 | 32; 32 | 1.7; 2.0 | 5 |
| | 256; 256 | 1.3; 1.8 | 5 |
| | 960; 256 | 1.6; 1.7 | 5 |
| 78,484 buses, 24,000 feeders and 41 million nodes, seed 9431 | 256; 256 | 7.6; 8.6 | 10 |

At full scale, 0.7-0.8 s does not shrink with more cores. The largest grid takes 17 s cold, and its `grid add` 467 s on an
eight-core gateway.

## Faults

In a cluster of 960 workers at commit `30ef16d`, every process of one machine was stopped for 7 s during a solve.

| Lost machine | Latency in three trials, s |
|---|---|
| Workers | 2.2-3.2 |
| The leader's | 3.8-4.3 |
| The client's gateway, with etcd and storage | 2.1-2.2 |

**Earlier release.** In a [campaign of faults](fault-audit.md) on 11 hosts with 200 feeders at commit `e836083`, the longest time without a publication while a majority
ran was 32 s. A storage group had failed soon after a new model was added. The next longest was 7.9 s.

**Earlier release.** In `machine_loss` at full scale on four eight-core hosts, a lost worker machine added 1.7 s at the median of
ten trials and at most 2.7 s; the leader's added 3.0 and 4.3 s ([journal](../decisions/machine-loss.md)). In `faults` with
release 0.1.0, one killed, paused or slow worker, one lost storage node or one lost etcd member added at most 0.4 s.

## Many users

**Earlier release.** With 200 readers that each poll twice a second, `latest` answers during a full-scale solve in 5 ms at the median and 19 ms at
p99, over 5,314 reads without an error. The seven forecasts took 1.8-2.1 s. That is the load of `many_users --study-grids 0`,
at commit `43533b5`. At the later `00eff3e`, the median was 11 ms.

**Earlier release.** `batch GRID --studies COUNT --tables 6 --forecasts 8 --gap 2.5` solves [studies](../../docs/studies.md) of the full-scale grid, on the
[clusters above](#scaling). Each row is one run. These studies started warm. A batch's studies now start cold, which has not been
measured at full scale; with 60 feeders, 44 studies took 9.0 s instead of 7.0 s.

| Workers' cores | Studies | Time | Studies per second | Cores busy | A forecast alone; beside the batch: p50 |
|---|---|---|---|---|---|
| 32 | 100 | 76 s | 1.3 | 85% | 1.64; 1.60 s |
| 256 | 500 | 62 s | 8.1 | 80% | 1.08; 1.31 s |

## Overload

**Earlier release.** `overload --buses 2400 --feeders 480 --workers 4 --pairs 1 --client-core-count 3` at commit `042e26c`, with two gateways
and 200 three-feeder grids beside the priority grid. Ranges are over three runs on a machine that other work kept at a
load of about 22, where the priority grid alone took 1.7-3.8 s. Single slowdowns are therefore uncertain.

| Load | Result |
|---|---|
| 1,000 readers, each reading its feeder by forecast time at publication | All served; the last after 0.51-0.62 s |
| 200 grids submit at once | All published within 18-29 s. The priority grid is slowed by 0-15% |

Each of these loads offers every gateway ten times a [limit](../../docs/limits.md).
Recovery lasts until a small grid's new forecast is accepted, and until it is published.

| Limit | 429: p50; p99, ms | Slowdown of the priority grid, % | Recovery: accepted; published, s |
|---|---|---|---|
| `reads_per_second`, set to 500 | 11-35; 51-64 | -4, 5, 17 | 0.1; 0.3 |
| `reads_per_second`, default | None: a gateway serves about 5,000 a second, which paces its clients | 3, 23, 25 | 0.2; 0.3 |
| `writes_per_second` | 4-15; 18-20. Most clients wait instead | 24, 58, 82 | 1.3; 15-16, after 200 accepted forecasts |
| `max_long_polls` | 4,100-4,200; 7,000-10,200 | -17, 30, 98 | 1.8; 2.2 |
| `max_concurrent_imports` | 2-3; 8-12 | -4, -1, 3 | 0.1; 0.5 |
| `max_buffered_bytes` | 11-27; 2,000-5,600 | 11, 15, 26 | 0.1; 0.3 |
| 40 Parquet tables of 49 million equal rows | 11; 28-35 | -2, 9, 89 | 0.9; 1.1 |

The [journal](../decisions/overload.md#open) has the known causes of the slow cases. In a [later run](../bugs/overload-and-dropped-connections.md)
on a smaller grid, ten times `writes_per_second` slowed the priority grid by 157-263%.

## N-1 screening

`contingencies CASE --timed-outages 100`, in CPU ms per outage over three repeats. The target at 10,000 buses is 0.5 ms, or 1 ms with the release check.
The first row is of `90e49036` on an idle machine. The others were measured during development, at a load of 35-95.

| Network | Outages | Screening | With the release check | lightsim2grid 1.3.2 with KLU, without reactive limits |
|---|---|---|---|---|
| `case10192_epigrids` | 17,725 | 0.35-0.36 | 0.71-0.80 | 29-33 |
| Generated, 12,000 buses | 18,959 | 0.24-0.56 | 0.87-1.04 | 19-32 |
| `case10000_goc` | 15,209 | 0.43-1.05 | 1.22-1.86 | 22-29 |
| `case9241_pegase` | 17,494 | 0.76-0.95 | 0.85-1.07 | 14-17 |

The last two miss the target. On a cluster with three workers, the generated network's screening takes 5.2 s and 13 core-seconds (`contingencies GRID --workers 3`, with two feeders).

## Other commands

**Earlier release.** `interfaces --repeats 2` with release 0.1.0 at full scale, in seconds: the slower of two runs, or the only one.

| Operation | CLI | HTTP | Python |
|---|---|---|---|
| `latest` | 0.32 | 0.007 | 0.007 |
| Download a result | 1.1 | 0.32 | 0.40 |
| One feeder's setpoints | 0.42 | 0.011 | 0.017 |
| Export MATPOWER | 0.80 | 0.42 | 0.42 |
| `grid check` with an empty import cache | 18 | | |
| `grid check`; `solve`; `verify` | 10; 13; 11 | | |
| `cluster up`; restart; `cluster status` | 5.1; 4.3; 0.85 | | |

Exporting the real day's 2,400 feeders through two gateways took 9-12 s (`grid_commands`), and `generate` about 45 s at full scale.

The first run of the present release compiles the solver, which takes about four minutes of CPU time.

# Full-scale measurements of N-1 security and the faster solver

Two series of runs, on otherwise idle virtual machines with 32 AMD EPYC cores. Every run had a new cluster with 32 workers, and started cold. The seeds were not used in development.
Each grid was written once, and served both commits. The forecasts of `real_day --feeders 2400` were run through its `run_intervals`, with a timeout per run.

**Each `real_day` figure is one run, and the generated grid has two alternating runs per commit.** Three were planned, but did not fit the machines' time.
Identical runs of the generated grid differ by up to 8% in their p50. No whole day was run, so there is no p99. Percentiles are nearest-rank.
Total cost is the objective plus penalties. Core-seconds are per five-minute interval, idle time included, unless stated.

## The as-found afternoon

| `--as-found --without-shortage --seed 92202 --hours 16.5-17.25` | 7f6e97a7 | a6c66406 |
|---|---|---|
| Published | 9 of 9 | 9 of 9 |
| Cold: seconds; iterations | 14.9; 70 | 10.6; 34 |
| Warm latencies, s | 9.5, 7.0, 3.7, 4.2, 6.5, 5.2, 7.6, 6.5 | 5.3, 4.4, 4.1, 4.3, 3.6, 4.1, 3.7, 6.2 |
| Warm iterations | 63, 51, 23, 26, 46, 37, 60, 49 | 21, 16, 16, 15, 13, 16, 13, 41 |
| Core-seconds: p50; maximum | 169; 227 | 116; 163 |
| Mean total cost, $/h | 839,074 | 839,691 |

The newer commit's cost is higher in every interval, by 0.07% on average. The run of 7f6e97a7 had contention on its host: its CPUs waited 41 s in all, against 2 s.
The iterations fall to a third, but the median latency only to 64%, so an iteration takes longer on average. The afternoon was not run at 7d6e674d.

## The as-found peak

| `--as-found --hours 19.25-20` | 7d6e674d, seed 92101 | 90e49036, seed 92101 | a6c66406, seed 92202 |
|---|---|---|---|
| Published | 2 of 3 | 9 of 9 | 9 of 9 |
| Cold: seconds; iterations | 88.0; 373 | 34.4; 119 | 34.3; 114 |
| Warm latencies, s | 21.1, missed the deadline | 7.4, 7.6, 12.1, 10.1, 7.1, 6.9, 6.4, 7.4 | 10.6, 6.7, 4.9, 6.5, 7.7, 4.3, 4.4, 5.1 |
| Warm iterations | 98 | 18, 19, 41, 31, 17, 15, 15, 21 | 42, 25, 16, 23, 32, 13, 14, 16 |
| Warm core-seconds | 445, 1,774 | p50 186, maximum 288 | p50 127, maximum 225 |
| Total cost at 19:15; 19:20, $/h | 1,746,004; 1,737,999 | 1,664,221; 1,624,523 | 1,261,861; 1,256,651 |
| Shed at 19:15; 19:20, MW | 32.6; 31.7 | 24.6; 20.6 | 0.2; 0 |
| Shed energy, MWh | 5.4 in two intervals | 15.2 | 0.016 |

The run of 7d6e674d reached its timeout after three forecasts, and its CPUs waited 48 s for their host, against 6 s. Of its 373 cold iterations, 291 were in the stage `loads_confined`.
The later commits' cold solves spend 54 and 78 iterations on a run `without_shedding`, which is rejected. Seed 92202 has no shortage after 19:15, so only 90e49036 was measured in a continuing one.

## N-1 and reserves

These runs have no look-ahead, so their target is a p50 of 5 s and a p99 of 20 s. They were first compared, wrongly, with the secure day's 10 s and 30 s.

`--secure`, with 17,725 outages, or 17,724 at the peak. All 12 forecasts were published as `overloaded`, with no fallback, no unpriced excess and no outage without a power flow. Each range's first row is cold.

| Commit, seed | Time | Latency, s | Feeders; master, s | Iterations | Screenings that added rows | Core-seconds | Violations | Total cost, $/h | Shed, MW |
|---|---|---|---|---|---|---|---|---|---|
| 90e49036, 92101 | 16:30 | 26.6 | 16.1; 9.3 | 57 | 2 | 563 | 10 | 1,013,840 | 0 |
| | 16:35 | 14.1 | 9.2; 4.1 | 32 | 0 | 323 | 10 | 1,026,378 | 0 |
| | 16:40 | 11.8 | 7.3; 3.7 | 27 | 0 | 282 | 10 | 1,045,864 | 0 |
| 90e49036, 92101 | 19:15 | 29.9 | 18.8; 9.9 | 64 | 3 | 652 | 279 | 12,218,505 | 611 |
| | 19:20 | 11.8 | 7.4; 3.4 | 19 | 0 | 292 | 270 | 12,109,504 | 607 |
| | 19:25 | 13.0 | 8.4; 3.5 | 27 | 0 | 309 | 267 | 12,204,048 | 603 |
| a6c66406, 92202 | 16:30 | 15.8 | 9.4; 5.6 | 56 | 2 | 360 | 9 | 914,155 | 0 |
| | 16:35 | 8.6 | 5.3; 2.7 | 28 | 0 | 205 | 9 | 922,220 | 0 |
| | 16:40 | 7.2 | 4.2; 2.4 | 22 | 0 | 178 | 9 | 939,933 | 0 |
| | 16:45 | 11.0 | 5.9; 4.3 | 32 | 2 | 256 | 12 | 959,797 | 0 |
| | 16:50 | 13.2 | 9.0; 3.5 | 44 | 0 | 312 | 12 | 979,953 | 0 |
| | 16:55 | 7.5 | 4.1; 2.7 | 20 | 0 | 192 | 12 | 1,002,477 | 0 |

The CPUs of the three runs waited 88, 29 and 1 s for their host, so their differences are not a gain. At seed 92101's peak, the secure day sheds about 600 MW, against 21-25 MW without
security, reserves and interfaces. [A hard interface limit](../decisions/fewer-security-passes.md#the-600-mw) causes most of it.

## The generated grid

| `main_job --forecasts 10 --idle-seconds 4`, seed 92203: both runs | 7f6e97a7 | a6c66406 |
|---|---|---|
| Published | 22 of 22 | 22 of 22 |
| Warm latency: p50, s | 2.15, 2.00 | 2.21, 2.20 |
| Warm latency: maximum, s | 2.46, 2.30 | 2.40, 2.52 |
| Warm iterations: p50; maximum | 11; 14 | 11; 13 |
| Cold latency, s | 3.66, 3.85 | 4.20, 4.15 |
| Core-seconds per warm solve: p50 | 37.0, 37.1 | 39.5, 39.9 |
| Core-seconds per interval: p50 | 94, 94 | 89, 93 |
| Memory (PSS), GiB | 8.4, 8.4 | 8.8, 8.8 |
| `grid add`, s | 35, 36 | 40, 37 |

This grid did not gain: the newer commit's p50 is 3-10% higher, and its solves take 7% more CPU time. The cause was not isolated.

## Screening

`contingencies 10192_epigrids --timed-outages 100 --compared-outages 5` at 90e49036, in CPU ms per outage over three repeats:

| Screening | With the release check | Newton's method | lightsim2grid |
|---|---|---|---|
| 0.361, 0.365, 0.350 | 0.719, 0.797, 0.706 | 15.9, 16.0, 14.9 | 32.5, 32.8, 29.0 |

All 17,725 outages converged. The five that were compared differ from lightsim2grid by at most 3.4e-5 pu and 0.04 MVA. The same command for `10000_goc` ran beside it, and printed no report within its timeout of 100 s.

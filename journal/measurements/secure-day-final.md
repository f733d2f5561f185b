# Six ranges of the secure day, and its gain over 791859b1

All runs have 2,400 feeders and a cluster of 32 workers on an idle machine with 32 virtual AMD EPYC cores, whose host has other tenants.
Seeds 97001 and 97002 were not used in development. Percentiles are nearest-rank.

## Six ranges: 53b3282d

**132 warm forecasts have a p50 of 7.86 s, a p99 of 22.15 s and a maximum of 23.45 s.** The six cold ones took 27.6-57.8 s. None counts as infinite:
each was published with its plan, without a fallback to an unsecured dispatch, and without an unpriced overload.

    python -m benchmarks.real_day --secure --feeders 2400 --seed 97002 --hours 18.25-20.25

Each range ran once, from a cold start on a new cluster. The ranges were chosen before the runs. The evening peak ran to its end. The other five
(`1.5-4.5`, `6.5-9.5`, `10-13`, `13-16`, `22-24`) were interrupted after 350 s, which was 1-9 s after their last sample; the interrupted forecast is not counted.

| Range | Cold, s | Warm forecasts | Warm p50, s | Warm max, s | Iterations p50; max | Core-s p50; max | Infinite | CPU wait, s |
|---|---|---|---|---|---|---|---|---|
| 01:30-03:15 | 32.23 | 21 | 7.10 | 14.93 | 14; 57 | 196; 343 | 0 | 109 |
| 06:30-08:15 | 35.01 | 21 | 7.74 | 9.70 | 14; 18 | 205; 244 | 0 | 24 |
| 10:00-11:55 | 27.61 | 23 | 7.30 | 22.15 | 15; 105 | 190; 427 | 0 | 2 |
| 13:00-14:50 | 30.28 | 22 | 8.33 | 15.41 | 15; 53 | 198; 329 | 0 | 2 |
| 18:15-20:10 | 57.80 | 23 | 14.41 | 23.45 | 26; 52 | 311; 449 | 0 | 3 |
| 22:00-23:50 | 33.70 | 22 | 7.80 | 12.90 | 17; 42 | 207; 290 | 0 | 3 |
| All | 27.61-57.80 | 132 | 7.86 | 23.45 | 16; 105 | 205; 449 | 0 |  |

Core-s is the cluster's CPU time per five-minute interval, with its extrapolated idle time. CPU wait is how long the virtual CPUs waited for their host during the run.

The sample is not a whole day:

- It has 138 of the 288 intervals. The longest gap is 14:55-18:10, which includes the rise to the peak. The peak has a larger share than in a day.
- No warm forecast follows a trip: the line outage begins with the cold forecast of 10:00, and the generator trips at 17:00. Their ends, at 14:00 and 20:00, are included.
- Each range starts without the stored energy and the device positions that the earlier hours would have left.
- The later solver changes 5fb58101 and d320f001 are not measured.

### The two slowest warm forecasts of each range

Every stage converged unless it is marked. All twelve have the security status `overloaded`, with the penalty cost given.

| Time | Seconds | Solve path, with iterations | Penalty, $/h |
|---|---|---|---|
| 02:05 | 14.93 | `plan_warm:13 warm:23 without_shedding:34` | 14,930 |
| 02:30 | 10.63 | `plan_warm:14 warm:15 without_shedding:22` | 13,484 |
| 06:35 | 9.70 | `plan_warm:17 warm:18` | 29,279 |
| 07:25 | 8.51 | `plan_warm:14 warm:16` | 42,895 |
| 11:10 | 11.76 | `plan_warm:13 warm:50` | 14,100 |
| 11:35 | 22.15 | `plan_warm:17 warm:105` | 12,918 |
| 14:25 | 15.41 | `plan_warm:26 warm:15 secured:31` | 15,111 |
| 14:40 | 13.54 | `plan_warm:25 warm:53` | 20,389 |
| 18:20 | 23.45 | `plan_warm:24 plan_search:rejected:173 screening:rows_added:19 warm:22` | 2,129,284 |
| 18:50 | 20.14 | `plan_warm:26 warm:28 secured:24` | 3,046,065 |
| 22:05 | 12.90 | `plan_warm:19 warm:31` | 165,917 |
| 22:50 | 11.07 | `plan_warm:15 warm:42` | 90,026 |

### Every sample

A sample is seconds/iterations/core-seconds, with the shed load if there is any. The first of each range is cold.

- 01:30 32.23/38/633, 01:35 8.95/19/239, 01:40 7.57/17/205, 01:45 7.10/13/191, 01:50 6.71/12/187, 01:55 10.59/35/259, 02:00 7.17/13/196, 02:05 14.93/57/343, 02:10 7.09/14/196, 02:15 6.86/12/191, 02:20 7.31/14/204, 02:25 6.60/14/186, 02:30 10.63/37/267, 02:35 6.98/13/192, 02:40 9.29/39/238, 02:45 6.48/13/174, 02:50 6.67/12/186, 02:55 7.04/17/193, 03:00 6.41/13/181, 03:05 6.14/13/184, 03:10 8.02/14/207, 03:15 7.98/15/208
- 06:30 35.01/42/684, 06:35 9.70/18/244, 06:40 8.02/17/210, 06:45 7.80/16/211, 06:50 7.74/14/205, 06:55 7.27/12/200, 07:00 7.25/11/198, 07:05 7.71/12/204, 07:10 8.22/14/216, 07:15 7.62/12/208, 07:20 8.04/13/214, 07:25 8.51/16/226, 07:30 8.15/15/214, 07:35 7.98/15/207, 07:40 7.61/15/204, 07:45 7.50/15/203, 07:50 7.08/12/194, 07:55 7.19/13/197, 08:00 7.57/14/199, 08:05 7.83/13/199, 08:10 8.15/18/213, 08:15 6.80/11/187
- 10:00 27.61/43/539, 10:05 8.06/21/199, 10:10 6.63/17/177, 10:15 6.74/15/177, 10:20 6.88/15/184, 10:25 7.67/14/185, 10:30 7.30/17/192, 10:35 7.88/16/195, 10:40 8.59/27/214, 10:45 7.21/14/183, 10:50 7.40/15/188, 10:55 7.08/14/185, 11:00 6.76/14/183, 11:05 8.49/22/216, 11:10 11.76/50/292, 11:15 7.22/16/196, 11:20 7.07/15/184, 11:25 7.35/15/196, 11:30 7.32/15/191, 11:35 22.15/105/427, 11:40 7.22/16/190, 11:45 6.96/13/189, 11:50 6.43/12/175, 11:55 7.69/16/192
- 13:00 30.28/47/589, 13:05 11.92/26/283, 13:10 8.33/20/199, 13:15 7.33/15/187, 13:20 7.34/14/185, 13:25 7.27/15/182, 13:30 7.02/14/176, 13:35 7.62/17/196, 13:40 7.75/15/189, 13:45 6.53/13/170, 13:50 7.20/15/188, 13:55 7.56/17/195, 14:00 10.19/31/233, 14:05 10.17/15/209, 14:10 8.38/15/198, 14:15 9.81/14/211, 14:20 7.16/13/191, 14:25 15.41/46/329, 14:30 13.08/18/258, 14:35 8.43/15/202, 14:40 13.54/53/314, 14:45 9.10/16/214, 14:50 9.22/16/213
- 18:15 57.80/85/1060 (4.31 MW), 18:20 23.45/41/449, 18:25 16.90/33/378 (0.00 MW), 18:30 18.62/51/403 (2.74 MW), 18:35 15.41/27/346 (26.53 MW), 18:40 17.06/25/337 (47.99 MW), 18:45 13.23/26/297 (71.08 MW), 18:50 20.14/52/439 (94.62 MW), 18:55 14.08/21/326 (118.58 MW), 19:00 12.54/21/302 (174.80 MW), 19:05 19.77/50/424 (266.60 MW), 19:10 12.86/24/292 (292.28 MW), 19:15 13.63/25/310 (305.13 MW), 19:20 16.51/45/372 (325.37 MW), 19:25 13.22/26/296 (321.47 MW), 19:30 14.96/24/316 (326.05 MW), 19:35 12.92/20/280 (327.45 MW), 19:40 19.05/48/415 (322.50 MW), 19:45 13.12/25/296 (322.47 MW), 19:50 14.89/21/305 (308.25 MW), 19:55 13.83/28/309 (302.65 MW), 20:00 13.53/25/296 (300.05 MW), 20:05 13.97/30/296 (267.76 MW), 20:10 14.41/31/311 (237.74 MW)
- 22:00 33.70/46/668, 22:05 12.90/31/290, 22:10 7.44/17/203, 22:15 7.31/14/202, 22:20 7.50/15/196, 22:25 7.91/20/209, 22:30 7.40/16/199, 22:35 10.88/35/256, 22:40 8.74/20/223, 22:45 9.28/26/228, 22:50 11.07/42/268, 22:55 7.43/15/197, 23:00 9.13/17/213, 23:05 7.61/19/194, 23:10 8.00/16/200, 23:15 7.48/17/191, 23:20 7.80/22/205, 23:25 7.79/17/205, 23:30 8.22/18/207, 23:35 8.08/15/211, 23:40 7.80/17/219, 23:45 7.45/16/208, 23:50 7.86/17/212

## Before and after: 791859b1 and 514000ce

Seed 97001, a cold forecast at 07:00 and three warm ones. The commits alternated, three runs each, and each wrote its own grid and compiled its own kernels.

    python -m testbed.real_day GRID --feeders 2400 --seed 97001 --as-found --security --reserves --interfaces
    python -m benchmarks.time_breakdown GRID --hours 7-7.3334 --look-ahead 60

Latencies are in seconds. No forecast counted as infinite. The iterations were equal in a commit's runs: 39, 21, 16, 16 before, and 37, 18, 15, 16 after.
CPU wait is how long the machine's virtual CPUs waited for their host during the run.

| Run | Commit | 07:00, cold | 07:05 | 07:10 | 07:15 | Warm p50 | Workers' core-s | Limit, s | CPU wait, s |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 791859b1 | 48.30 | 21.94 | 16.70 | 16.11 | 16.70 | 223.9 | 1.63 | 691 |
| 2 | 514000ce | 33.12 | 10.56 | 9.79 | 9.74 | 9.79 | 140.8 | 0.93 | 404 |
| 3 | 791859b1 | 40.35 | 18.14 | 14.60 | 15.34 | 15.34 | 229.5 | 1.38 | 110 |
| 4 | 514000ce | 27.64 | 9.17 | 8.01 | 7.92 | 8.01 | 129.6 | 0.93 | 12 |
| 5 | 791859b1 | 32.59 | 15.41 | 12.83 | 12.93 | 12.93 | 208.2 | 1.36 | 2 |
| 6 | 514000ce | 30.92 | 10.08 | 8.21 | 8.89 | 8.89 | 140.6 | 0.88 | 4 |

The median warm p50 fell from 15.34 s (12.93-16.70) to 8.89 s (8.01-9.79), a ratio of 0.58. That overstates the gain, because the host's contention
fell over the runs and two of 791859b1's runs had it. **Runs 5 and 6, both without contention, have a ratio of 0.69**, and 0.95 for the cold forecast.

Each phase's seconds, as the mean per warm forecast:

| Phase | 791859b1: run 1 | 3 | 5 | 514000ce: run 2 | 4 | 6 |
|---|---|---|---|---|---|---|
| ingest | 0.21 | 0.19 | 0.15 | 0.20 | 0.17 | 0.18 |
| load | 0.02 | 0.03 | 0.01 | 0.03 | 0.02 | 0.02 |
| plan | 4.64 | 4.44 | 3.53 | 1.97 | 1.53 | 1.70 |
| reduce | 2.19 | 1.91 | 1.68 | 1.41 | 1.19 | 1.30 |
| screening | 4.14 | 3.64 | 3.24 | 1.56 | 1.39 | 1.58 |
| master | 1.24 | 1.15 | 0.90 | 0.99 | 0.80 | 0.87 |
| start | 0.56 | 0.46 | 0.42 | 0.36 | 0.32 | 0.35 |
| steps | 3.07 | 2.51 | 2.30 | 2.14 | 1.72 | 1.81 |
| other rounds | 0.08 | 0.06 | 0.05 | 0.03 | 0.03 | 0.03 |
| rounding | 1.13 | 0.78 | 0.70 | 0.50 | 0.44 | 0.45 |
| assemble | 0.03 | 0.05 | 0.03 | 0.05 | 0.03 | 0.04 |
| verify | 0.65 | 0.58 | 0.52 | 0.56 | 0.50 | 0.50 |
| store | 0.13 | 0.11 | 0.08 | 0.10 | 0.09 | 0.08 |
| publish | 0.17 | 0.14 | 0.11 | 0.15 | 0.13 | 0.14 |
| all | 18.25 | 16.03 | 13.72 | 10.03 | 8.36 | 9.06 |

The whole tables of runs 5 and 6 follow; [another entry](time-breakdown.md) defines the columns and the limit.

**791859b1, run 5.** The limit is 1.36 s: feeders 0.66, master 0.17, screening 0.54.

|Phase|Rounds|50%|90%|Last|States, %|Why last, ms|Request, ms|Core-s|
|-|-|-|-|-|-|-|-|-|
|ingest||||0.15|0 0 0 2 0 98|||0.0|
|load||||0.01|0 0 0 0 0 100|||0.0|
|plan||||3.53|0 0 0 0 0 100|||0.1|
|reduce|1.0|1.42|1.60|1.68|83 1 1 0 14 0|267 38 -39 -7|1441; 1731|42.5|
|screening|4.3|2.70|3.06|3.24|78 2 2 0 19 0|381 45 5 105|309; 742|76.6|
|master||||0.90|4 0 1 0 0 95|||1.0|
|start|1.0|0.34|0.39|0.42|81 2 1 0 16 0|80 1 3 1|342; 447|10.3|
|steps|19.7|1.71|1.98|2.30|77 2 3 0 18 0|125 307 129 24|83; 134|49.3|
|other rounds|0.7|0.04|0.05|0.05|74 4 4 0 18 0|-1 0 10 1|60; 82|1.1|
|rounding|1.0|0.57|0.66|0.70|81 1 0 0 18 0|82 47 1 0|540; 823|17.2|
|assemble||||0.03|0 0 0 0 0 100|||0.0|
|verify|1.0|0.37|0.44|0.52|71 8 4 0 18 0|-39 0 177 5|372; 523|10.2|
|store|1.0|0.06|0.07|0.08|1 0 36 29 10 24|0 0 0 16|28; 45|0.0|
|publish||||0.11|2 0 0 3 0 95|||0.1|
|all|29.7|11.96|12.99|13.72|50 1 1 0 11 36|896 438 288 146|94; 1505|208.2|

**514000ce, run 6.** The limit is 0.88 s: feeders 0.54, master 0.16, screening 0.19.

|Phase|Rounds|50%|90%|Last|States, %|Why last, ms|Request, ms|Core-s|
|-|-|-|-|-|-|-|-|-|
|ingest||||0.18|0 0 0 2 0 98|||0.0|
|load||||0.02|0 0 0 0 0 100|||0.0|
|plan||||1.70|0 0 0 0 0 100|||0.1|
|reduce|1.0|1.02|1.19|1.30|82 2 1 0 15 0|187 132 -25 -18|1020; 1354|31.4|
|screening|1.3|1.43|1.52|1.58|86 3 1 0 10 0|151 22 -13 -9|507; 889|42.1|
|master||||0.87|1 0 1 0 0 98|||0.3|
|start|1.0|0.28|0.32|0.35|80 4 1 0 16 0|69 0 0 3|273; 402|8.2|
|steps|17.7|1.34|1.53|1.81|77 2 3 0 17 0|82 149 198 45|71; 129|38.1|
|other rounds|0.3|0.02|0.02|0.03|75 4 4 0 16 0|-3 0 6 0|64; 76|0.6|
|rounding|1.0|0.30|0.38|0.45|79 2 1 0 19 0|43 85 15 0|292; 576|9.8|
|assemble||||0.04|0 0 0 0 0 100|||0.0|
|verify|1.0|0.38|0.44|0.50|70 10 5 0 16 0|-5 0 124 8|374; 500|9.9|
|store|1.0|0.07|0.07|0.08|1 0 35 28 9 27|0 0 0 13|34; 40|0.0|
|publish||||0.14|2 0 0 2 0 96|||0.1|
|all|24.3|7.80|8.44|9.06|52 2 2 0 9 35|524 388 305 42|75; 1113|140.6|

## Earlier samples of 791859b1

Seed 94901, one run per range of `benchmarks.real_day`. The seed differs from those above, so the samples are not paired with them.
A sample is seconds/iterations, the first is cold, and they are five minutes apart.

| Day | From | Samples |
|---|---|---|
| Secure | 02:00 | 47.9/61, 15.2/18, 18.7/36, 19.7/45, 15.6/30, 16.9/39, 15.6/32, 12.6/15, 11.2/15, 10.1/13 |
| Secure | 07:00 | 39.1/45, 14.5/21, 13.1/17, 12.9/19, 12.9/14, 12.2/16, 12.7/18, 13.8/16, 13.9/15, 13.5/14, 13.9/14 |
| Secure | 18:45 | 56.0, 66.5, 55.8, all three without their plan and therefore infinite |
| N-1 | 18:30 | 22.1/71, 11.7/36, 22.2/71, 10.7/32, 8.2/28, 21.7/104, 41.1/169, 12.2/33, 11.4/34, 29.2/115 |
| As found | 01:00 | 8.3/28, 3.3/13, 8.6/43, 8.7/49, 6.8/39, 5.9/36, 6.0/36, 6.3/39, 5.2/30, 5.4/32, 5.8/35, 5.4/33, 5.7/35, 5.4/35, 4.9/29, 10.8/58, 9.2/50, 3.1/14, 5.1/30, 4.9/30, 5.0/31, 2.6/12, 2.5/11, 2.5/12, 2.6/13, 2.5/11, 5.1/31, 2.5/11, 5.2/30 |
| As found | 18:00 | 11.3/36, 5.7/21, 5.2/22, 4.6/17, 12.1/59, 5.1/21, 4.7/18, 5.1/18, 13.9/76, 5.8/22, 6.7/27, 5.9/24, 21.5/100, 23.4/123 |

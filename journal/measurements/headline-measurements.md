# The main job against 2ed56e9

The [last section](#the-repeat-at-6fac3aa) has the latest figures.

The goal was a warm p50, a p99 and core-seconds of at most 0.5 times those of 2ed56e9. **It is missed:** the p50 is 0.63 times
on both workloads, and core-seconds per interval are 0.55 times on the real day and 0.65-0.71 times on the generated grid.

The versions ran alternately, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else, with etcd 3.5.30.
Each version wrote its own grid from a seed not used in development. *Wait* is the time for which the virtual cores waited for
their host during a run. Percentiles are nearest-rank.

## Targets

| Target | Measured | |
|---|---|---|
| Every interval published within 90 s | Real day 288 of 288; every generated forecast | Met |
| Warm p50 at most 0.5 times | Real day 0.63; generated 0.63 | Missed |
| Warm p99 at most 0.5 times | Too few samples of 2ed56e9. Maxima: real day 0.59; generated 0.50-0.63 by run | Missed |
| Core-seconds at most 0.5 times | Real day 0.55; generated 0.65-0.71, or 0.54-0.58 without the idle time | Missed |
| Real day: p50 1.5 s, p99 2.5 s | 1.73 s, 3.87 s | Missed |
| Generated: p50 1.2 s, p99 1.7 s | 1.90 s, maximum 2.39 s | Missed |
| Cold: 3 s | Real day 2.72-3.50 s; generated 3.38-3.45 s | Missed |
| The first forecast after `grid add`: 4 s | 3.36 s, once; `grid add` now includes the loading | Met |
| 25 core-seconds per interval | 48; 49-57 | Missed |
| 8 GiB | 8.4 GiB | Missed |
| `latest` during a solve: p99 20 ms | 18.9 ms, once | Met |

## The real day

`python -m benchmarks.real_day --feeders 2400 --seed 9301 --hours RANGE`. 530d483 ran the whole day, one third per run.

| Hours | Warm p50; p99; maximum, s | Iterations | Core-seconds, p50 | Cold, s | Wait, s |
|---|---|---|---|---|---|
| 0-8 | 1.55; 2.04; 2.04 | 11; 22; 22 | 52 | 3.50 | 25 |
| 8-16 | 1.83; 3.87; 3.87 | 13; 32; 32 | 41 | 2.72 | 423 |
| 16-24 | 2.07; 5.17; 5.17 | 17; 79; 79 | 46 | 2.75 | 351 |
| All | 1.73; 3.87; 5.17 | 13; 33; 79 | 48 | | |

The slowest intervals were 19:05 (5.17 s, 79 iterations), 13:35 (3.87 s, 30), 19:00 (3.87 s, 33) and 18:35 (3.86 s, 42). No warm
start was abandoned. 2ed56e9 ran one hour of each third, after a cold start five minutes earlier, with waits of 364, 9 and 43 s.

| Hour | 530d483: p50; maximum, s | 2ed56e9 | Ratio of p50 | Iterations, p50 | Core-seconds, p50 |
|---|---|---|---|---|---|
| 06 | 1.60; 1.83 | 3.66; 5.31 | 0.44 | 11 against 14 | 52 against 86 |
| 12 | 2.60; 3.20 | 3.47; 4.17 | 0.75 | 11 against 21 | 42 against 80 |
| 18 | 2.61; 3.86 | 4.91; 6.49 | 0.53 | 17 against 19 | 51 against 110 |
| All 36 intervals | 2.49; 3.86 | 3.95; 6.49 | 0.63 | 12 against 18 | 49 against 89 |

- The host's load distorts these ratios in both directions. 530d483 took 2.3-3.2 s for 10 or 11 iterations at noon, and 1.3-1.5 s
  in the preceding hours. The wait is known only per run, so that cause is probable, not shown.
- The initial states differ: 530d483 carried its taps and stored energy from the start of the third. The sum of its objectives
  over these hours is 1.1% higher, probably because 2ed56e9 started with half-charged batteries; that was not checked.
- The idle load is extrapolated from 5 s per run, so core-seconds differ by about 10 between runs.
- The cold start of 2ed56e9 at 17:55 took 49 s and 239 iterations. 530d483 was not started cold there.

| Phase in these hours: p50, ms | Ingest | Load | Route | Feeders | Master | Verify | Assemble | Store | Publish and read |
|---|---|---|---|---|---|---|---|---|---|
| 530d483 | 103 | 22 | 3 | 1,220 | 482 | 415 | 58 | 29 | 33 |
| 2ed56e9 | 65 | 104 | 14 | 2,480 | 547 | 409 | 80 | 34 | 34 |

Every sample, as hundredths of a second/iterations/core-seconds per interval, after the commit and the time of the cold start:

```text
2ed56e9 05:55 750/29/161 357/14/86 334/12/84 336/13/82 317/13/75 366/15/83 428/14/101 381/15/87 395/14/91 335/14/80
    531/16/120 401/15/92 396/16/89
530d483 00:00 350/28/88 165/12/54 152/11/52 163/11/54 174/12/55 176/16/55 199/17/59 160/11/54 163/14/54 163/15/54
    196/18/58 169/13/53 173/14/54 141/8/50 137/10/49 142/11/51 129/8/49 149/10/52 150/9/51 134/10/49 142/10/50 157/13/53
    166/10/54 163/9/52 165/10/53 149/10/49 142/9/49 156/9/52 131/9/49 135/8/49 154/10/51 177/9/53 148/9/50 148/11/50
    183/16/55 156/9/51 157/11/51 149/11/50 147/10/52 164/15/52 143/9/49 153/11/51 140/10/49 137/10/48 150/11/51
    146/10/49 158/11/52 172/14/54 155/10/51 142/10/50 148/12/50 172/11/53 138/11/49 156/13/51 157/11/51 201/22/57
    149/11/51 142/9/49 155/10/52 147/9/50 149/8/50 140/11/50 139/11/49 145/10/49 143/8/50 167/11/53 153/9/51 138/8/49
    143/10/51 152/9/51 160/11/52 162/10/52 153/9/51 148/11/49 157/12/52 160/11/51 177/11/54 160/10/52 173/12/53
    171/12/53 183/12/54 152/8/50 145/9/50 160/11/52 153/9/51 179/13/56 161/9/52 203/21/57 173/16/53 153/13/53 153/11/52
    173/15/55 204/20/57 165/15/53 177/14/54 201/15/57
2ed56e9 11:55 418/30/108 354/28/80 305/18/72 324/20/75 355/25/83 347/25/80 348/21/81 414/24/95 323/18/74 338/22/79
    340/18/76 398/20/85 417/31/94
530d483 08:00 272/24/65 149/13/39 129/10/36 159/17/41 211/28/48 136/13/38 197/24/47 143/13/39 164/19/41 142/14/39
    143/12/37 152/15/40 223/28/51 178/22/42 145/13/38 156/16/42 130/10/36 149/15/39 157/15/40 189/22/45 165/14/40
    168/17/42 167/17/42 157/16/41 178/19/43 149/13/38 174/19/41 190/17/43 134/11/36 130/11/36 198/23/44 127/10/36
    139/12/38 146/11/37 229/26/51 244/31/53 130/11/35 141/11/37 130/10/37 163/16/41 149/12/38 228/29/52 145/12/38
    224/28/51 232/29/52 130/10/37 177/15/42 270/12/43 296/12/44 256/10/41 261/10/41 265/10/41 320/13/45 259/12/42
    319/11/43 256/11/42 260/11/42 258/12/42 320/16/46 226/11/41 235/11/41 225/11/41 205/13/41 214/13/41 358/32/60
    343/27/56 329/22/53 387/30/58 236/12/42 151/11/38 150/12/38 169/11/39 180/12/39 178/12/40 183/12/40 190/13/41
    232/19/46 209/12/41 270/26/52 202/19/46 149/13/38 147/11/38 169/12/40 139/13/36 134/13/35 187/23/46 226/25/47
    130/11/35 296/29/57 203/27/46 145/11/38 202/21/45 195/19/43 206/25/47 236/21/47 209/17/44
2ed56e9 17:55 4940/239/1088 558/26/133 433/19/104 503/20/124 538/29/128 531/22/127 490/24/108 649/22/149 461/19/108
    368/14/89 405/17/104 491/19/110 631/17/122
530d483 16:00 275/25/69 147/11/40 145/12/40 148/13/41 152/16/41 155/16/43 160/16/43 190/21/46 234/16/48 264/21/51
    231/15/46 236/15/48 211/12/44 213/12/44 182/11/42 204/14/45 233/19/49 235/18/48 185/12/43 209/16/46 198/12/44
    207/15/46 287/24/55 206/13/44 224/13/45 211/12/45 261/17/51 238/15/47 270/19/52 249/15/48 302/21/54 386/42/58
    301/26/51 314/27/58 266/18/51 218/13/48 387/33/63 517/79/68 294/23/55 294/25/55 264/19/53 291/25/55 263/19/52
    292/23/54 333/26/59 292/21/54 251/15/50 340/25/59 289/22/54 290/20/53 272/20/52 229/16/48 218/15/47 259/21/51
    265/25/55 191/14/46 192/13/45 215/16/48 198/17/44 186/14/44 195/14/46 221/21/49 190/15/46 211/19/49 234/25/51
    216/23/51 224/25/51 179/18/46 185/21/47 179/20/45 186/20/47 186/19/46 187/21/47 198/23/49 192/21/47 163/15/42
    167/17/45 165/17/44 165/16/42 143/12/40 153/14/41 140/13/39 161/17/43 164/17/43 163/17/44 163/17/43 185/20/46
    163/18/43 184/18/45 186/23/46 207/19/48 170/20/43 161/14/42 168/13/44 181/14/44 169/17/42
```

## The generated grid

`python -m benchmarks.main_job --grid GRID --forecasts 12 --idle-seconds 6` on `tdopf generate --seed 9302`, on a new cluster
in each run. The sums of the twelve objectives differ by 3e-6.

| Each run | 43533b5 | 2ed56e9 |
|---|---|---|
| Warm p50, s | 2.09, 1.85, 1.84; of all 1.90 | 4.18, 2.90, 2.97; of all 3.00 |
| Warm maximum, s | 2.38, 1.93, 2.00 | 4.73, 3.13, 3.15 |
| Cold, s | 3.45, 3.38, 3.38 | 6.70, 5.02, 5.02 |
| Core-seconds per warm solve, p50 | 30.7, 29.2, 29.6 | 56.9, 50.6, 50.7 |
| Core-seconds per interval, p50 | 56.5, 48.6, 52.0 | 86.9, 69.8, 73.4 |
| Idle load, cores | 0.087, 0.065, 0.075 | 0.102, 0.065, 0.077 |
| Memory (PSS), GiB | 8.43, 8.44, 8.38 | 10.5, 10.6, 10.6 |
| `grid add` returns, s | 35.2, 31.0, 31.5 | 26.7, 22.5, 23.8 |
| `grid add` until loaded, s | 35.3, 31.0, 31.5 | 36.3, 29.5, 31.5 |
| Wait, s | 39, 1, 5 | 182, 2, 12 |

The idle load, sampled for 6 s directly after the last forecast, did not fall, and is over two fifths of an interval's CPU time.
The same solve costs 18 core-seconds on 4 cores and 29 on 32; the cause was not investigated.

| Phase in the second run: p50, ms | Ingest | Load | Route | Feeders | Master | Verify | Assemble | Store | Publish and read |
|---|---|---|---|---|---|---|---|---|---|
| 43533b5 | 146 | 14 | 3 | 797 | 435 | 303 | 54 | 39 | 22 |
| 2ed56e9 | 145 | 173 | 12 | 1,450 | 564 | 387 | 78 | 66 | 27 |
| 43533b5 on 4 cores | 153 | 10 | 2 | 3,170 | 378 | 1,220 | 56 | 39 | 24 |

Every sample, as hundredths of a second/iterations/core-seconds per solve. The first is cold. The last is left out of the
percentiles, because sampling the memory stalls it.

```text
2ed56e9 670/22/118.4 386/16/63.5 329/15/57.1 292/11/54.5 362/16/54.7 418/15/59.0 428/13/61.5 402/11/53.3 428/12/56.9
    422/11/54.0 473/16/59.2 438/11/53.8 445/13
43533b5 345/20/70.9 181/11/27.4 192/12/31.6 180/12/27.2 213/12/31.7 220/12/31.9 238/14/34.0 209/12/29.6 232/13/33.2
    198/11/30.2 202/12/30.2 210/13/30.7 204/11
2ed56e9 502/22/100.3 302/16/53.2 313/15/55.7 290/11/51.6 300/16/50.6 298/15/51.4 297/13/52.8 259/11/46.3 278/12/48.6
    253/11/43.0 289/16/49.0 274/11/48.0 311/13
43533b5 338/20/69.4 174/11/27.2 193/12/30.6 171/12/26.5 192/12/31.2 185/12/28.9 186/14/30.0 164/12/27.3 185/13/30.4
    169/11/28.3 180/12/29.2 190/13/29.7 185/11
43533b5, 4 cores 1141/20/40.4 506/11/18.2 616/12/21.8 519/12/18.2 767/12/21.0
2ed56e9 502/22/102.9 311/16/53.4 315/15/53.9 282/11/51.0 303/16/50.7 297/15/50.6 298/13/51.8 273/11/46.4 287/12/49.9
    267/11/46.7 301/16/51.4 279/11/48.1 337/13
43533b5 338/20/69.7 170/11/27.1 193/12/30.9 169/12/26.5 190/12/30.3 184/12/30.0 200/14/31.2 173/12/27.3 198/13/30.3
    181/11/29.2 179/12/29.4 190/13/29.6 198/11
```

One further cluster of 43533b5 solved a forecast as soon as `grid add` returned, in 3.36 s. The next seven ran beside 200 readers,
in 1.80, 2.03, 1.84, 1.99, 1.93, 2.12 and 1.76 s; 5,314 reads during them took 5.3 ms at p50, 18.9 at p99 and at most 30.7.
54 forecasts without readers followed, too few for a p99:

```text
194/13 175/11 187/12 190/13 184/11 192/11 225/13 197/12 202/12 219/13 211/12 206/13 188/13 199/11 188/13 202/12 189/12
    195/13 180/12 216/17 182/12 203/13 200/12 210/13 203/12 218/13 205/12 203/12 208/12 200/11 191/12 198/12 198/12
    190/12 182/12 192/13 194/12 215/14 200/13 194/12 214/13 239/21 215/13 209/13 195/12 215/13 203/12 189/11 190/12
    184/11 185/12 194/14 185/12 190/13
```

## Ipopt

`benchmarks.peers` at 0f23925, seed 9303, on one core of a machine with a load of about 27. Sizes above 24 feeders were not run.
The feeder sizes ran with `--tuning-limit 2`, so the larger two used only the fastest setting at two feeders, AMD without MUMPS scaling.

| Problem | `tdopf`, s | Ipopt, s | Objectives, $/h |
|---|---|---|---|
| 2 feeders | 0.04, 0.07, 0.05 | 3.55; with scaling 2.93, 3.88, 4.05 | 1,935.4926; 1,935.4922 |
| 8 feeders | 0.20, 0.17, 0.21 | 22.27, 22.32, 25.14 | 1,821.9748; 1,821.9756 |
| 24 feeders | 0.32, 0.28, 0.20 | 100.63, 97.08, 105.26 | 25,593.2298; 25,593.2130 |
| case9241_pegase | 1.00, 0.89, 0.55 | 23.37, 25.81, 25.26 | 6,243,115; 6,243,092 |
| case10000_goc | 0.74, 1.18, 0.98 | 17.11, 19.92, 17.17 | 1,354,045; 1,354,031 |
| case10192_epigrids | 0.75, 1.13, 1.08 | 20.21, 19.31, 19.83 | 1,686,926; 1,686,923 |

## The repeat at 6fac3aa

Three alternating runs on a machine that ran nothing else. The first run of 2ed56e9 had a busy host, and each version used its default etcd.

| | 2ed56e9 | 6fac3aa | Ratio of medians |
|---|---|---|---|
| Generated, seed 9506, nine warm forecasts: p50, s | 3.29, 3.02, 2.87 | 1.75, 1.58, 1.67 | 0.55 |
| Maximum, s | 4.09, 3.24, 3.18 | 1.95, 1.78, 1.78 | 0.55 |
| Cold, s | 8.84, 4.76, 4.50 | 5.18, 2.99, 3.18 | 0.67 |
| Core-seconds per interval | 78, 76, 73 | 53, 52, 59 | 0.70 |
| Real day, seed 9502, 12:00-12:55: p50, s | 3.28, 3.14, 3.30 | 1.36, 1.32, 1.36 | 0.41 |
| Maximum, s | 3.51, 3.54, 3.70 | 2.77, 2.67, 2.61 | 0.75 |
| Cold, s | 4.69, 4.00, 4.29 | 3.83, 3.68, 3.62 | 0.86 |
| Iterations: p50; maximum; cold | 19; 21; 23 | 11; **30; 33** | |
| Core-seconds per interval | 78, 80, 81 | 43, 43, 44 | 0.54 |

The whole days ran once each on a faster machine, beside editing and about a minute of two processes at the lowest priority.

| Target | Measured | |
|---|---|---|
| Every interval of both days at 2,400 feeders | 576 of 576 | Met |
| Real day: p50 1.5 s, p99 2.5 s; iterations 15, 40 | 0.91 s, 1.90 s; 10, 26 | Met |
| As-found day: p50 2.5 s and 25 iterations | 1.55 s; 13 | Met |
| Its p99 5 s and 60 iterations; maximum 100 | 12.6 s; 128; 188 | Missed |
| As-found day at 100 feeders: 25, 60, 100 iterations | 11, 26, 39 | Met |
| Real day at 200 feeders: every feasible interval; p99 40 iterations | 01:20 did not converge; 133 | Missed |
| `infeasible --buses 300 --feeders 60 --seed 241`: 9 of 10 | 9. The other is barely feasible, and did not converge. Seed 251 had 8 against 9 at 7819f0e | Met on this seed |

The as-found day's warm forecasts above 4 s, with their iterations: 13:05, 7.3 s (41); 18:55, 5.5 (65); 19:00, 8.3 (92); 19:20, 6.0 (73); 19:25, 8.8 (87); 19:35, 12.6 (155);
19:40, 5.0 (64); 19:45, 10.7 (128); 19:50, 16.0 (115); 19:55, 23.2 (188); 20:00, 8.4 (74). Two warm starts were abandoned. This seed was not traced;
[another](../decisions/network-compliance.md#at-the-edge-of-the-transmission-network) was slow in the same hour.

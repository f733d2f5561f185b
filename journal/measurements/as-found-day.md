# The whole as-found day at full scale

    python -m benchmarks.real_day --as-found --feeders 2400 --seed 97003 --hours 12-24 0-12

One run of 5fb58101 on 32 virtual AMD EPYC cores, with a seed that was not used in development. Each half starts cold on a new cluster, because a whole day's results did not fit the disk.
**The machine was not idle.** Up to 12 processes of other work ran at the lowest priority, most of them during the first half. A solve of 12-14 iterations took 2.1-2.5 s in the quietest minutes, and about 4 s in the busiest.

All 288 forecasts were published. This seed's evening has no shortage, so none shed load.

| Warm, 286 forecasts | p50 | p99 | Maximum | Target: p50; p99 |
|---|---|---|---|---|
| Latency, s | 3.86 | 8.09 | 8.69 | 2; 5 |
| Iterations | 15 | 49 | 67 | 20; 60 |
| Core-seconds per interval | 95 | 164 | 185 | |

The cold forecasts took 7.4 and 12.4 s, and those after the two trips 8.1 and 3.4 s.

| Hours | Warm forecasts | Latency: median; maximum, s | Iterations: the same | With `devices_compared`; `without_shedding` |
|---|---|---|---|---|
| 0-3 | 35 | 3.8; 7.2 | 23; 49 | 16; 4 |
| 3-6 | 36 | 4.2; 8.3 | 30; 67 | 21; 3 |
| 6-9 | 36 | 2.5; 6.2 | 13; 36 | 3; 0 |
| 9-12 | 36 | 3.7; 8.7 | 18; 50 | 18; 0 |
| 12-15 | 35 | 6.1; 7.9 | 26; 40 | 18; 0 |
| 15-18 | 36 | 3.4; 7.8 | 14; 39 | 2; 0 |
| 18-21 | 36 | 4.5; 6.6 | 15; 26 | 0; 0 |
| 21-24 | 36 | 3.2; 7.2 | 13; 43 | 1; 0 |

The first run of a warm solve took 13 iterations at the median. **The tail is [the comparison with holding](../decisions/searches-at-night.md),** which ran in 79 of the 286.

**Another seed's evening is much harder.** With seed 94901 at 791859b1, four of the 13 warm forecasts from 18:05 to 19:05 took 59-123 iterations and 12-23 s, on an idle machine. The last two shed 1-2 MW.
No later change was aimed at those intervals, and they were not repeated. One seed's p99 therefore does not bound another's.

# Where the secure day's time goes on hard networks

    python -m testbed.real_day GRID --case CASE --feeders 2400 --seed 20001 --as-found --security --reserves --interfaces
    python -m benchmarks.time_breakdown GRID --hours 16.75-17 --look-ahead 60 --contributions 100 --deadline 2000

Each is one run with 32 workers on an idle machine with 32 virtual AMD EPYC cores. The seed is one of those used in development. [The first tables](time-breakdown.md) define the columns.
A long deadline shows whole solves, which 90 s would cut short.

## The limit

It is [counted as before](time-breakdown.md#the-limit), with two changes. The master's part counts the rounds of every solve, and not only those of the published one.
The plan's part is its iterations times one master iteration on one core, as if each of its intervals had a core, and its Krylov solves were free.
**It is the limit at the measured counts of iterations and screenings,** so it falls with them. One core alone reached 38-41 Gflop/s and 18-20 GB/s; each of 32 reached 27-31 Gflop/s and 2.5 GB/s.

## Before the speed work: 41474db7

Its solver is that of b46a3660. The cores waited for their host for under 4% of their CPU time.

### `case13659_pegase`

Seconds, with the count of rounds of steps, and with the screened outages in complete screenings.

| Forecast | Latency | Required solve | Plan, with `reduce` | Whole solve | Cost with penalties, $/h | Without a power flow |
|---|---|---|---|---|---|---|
| 16:45, cold | 238.2 | 63.3; 289 rounds | 69.3; 125 iterations, 8.2 screenings | 104.7; 260 rounds, 7 screenings | 5,507,089 | 2 |
| 16:50 | 75.5 | 14.8; 65 rounds | 12.9; 58 iterations | 47.6; 124 rounds, 6 screenings | 5,361,054 | 2 |
| 16:55 | 226.9 | 11.9; 38 rounds | 13.6; 44 iterations | 201.1; 616 rounds, 10 screenings | 4,308,343 | 4 |

None has an unpriced excess. The first two shed 63 and 71 MW. At 16:55 the warm run failed after 120 iterations; three runs of the diagnosis took 53 more, and the cold run 209.
The cold forecast's pricing run failed after 60 iterations.

The mean warm forecast takes 151.2 s. **Its limit is 20.4 s:** feeders 11.5, master 5.9, screening 2.2, plan 0.7.

|Phase|Rounds|50%|90%|Last|States, %|Why last, ms|Request, ms|Core-s|
|-|-|-|-|-|-|-|-|-|
|ingest||||0.29|0 0 0 3 0 97|||0.0|
|master||||31.15|0 0 0 0 0 100|||2.5|
|start|6.0|2.25|2.63|3.17|80 4 1 0 16 0|300 399 213 7|339; 1413|67.6|
|steps|421.5|46.49|56.25|63.73|75 3 2 0 20 0|4275 6718 5537 711|102; 216|1351.4|
|other rounds|12.5|0.87|1.02|1.09|73 4 4 0 19 0|37 12 156 18|71; 115|23.7|
|rounding|4.0|3.13|3.78|4.26|78 3 0 0 19 0|719 360 51 1|767; 1350|94.9|
|verify|3.5|1.52|1.80|1.99|70 9 4 0 16 0|-66 12 505 14|423; 603|40.6|
|store|3.5|0.24|0.25|0.26|11 1 17 4 7 60|0 0 0 16|7; 33|0.9|
|plan||||11.49|0 0 0 0 0 100|||0.2|
|reduce|1.0|1.50|1.64|1.76|86 3 2 0 9 0|68 93 123 -31|1524; 1781|45.3|
|screening|11.5|28.52|30.47|31.57|82 4 1 0 14 0|674 997 795 586|1455; 4353|800.0|
|publish||||0.15|0 0 0 2 0 98|||0.0|
|all|463.5|127.94|141.24|151.24|53 2 1 0 12 31|6006 8590 7380 1323|103; 1822|2427.1|

`load` and `assemble` are omitted, and take 0.3 s together. No worker was last in more than a tenth of the rounds.

**The counts dominate.** An iteration takes 0.22 s: 0.15 s in the workers and 0.07 s in the master, one after the other. A complete screening takes 3.9 s and 100 core-seconds, which is 14 times its limit.
A plan's iteration takes 0.23 s, or 16 times its limit. The workers compute for 53% of the time, and wait for the coordinator for 31%. The long tail is 7% of the latency.

### `case10192_epigrids`

With the default deadline, and until 17:00.

| Forecast | Latency | Required solve | Plan, with `reduce` | Whole solve | Cost with penalties, $/h |
|---|---|---|---|---|---|
| 16:45, cold | 69.4 | 33.0; 117 rounds, 5 screenings | 14.7; 54 iterations, 6.1 screenings | 21.3; 81 rounds, 4 screenings | 1,039,067 |
| 16:50 | 17.5 | 5.0; 26 rounds | 3.3; 16 iterations | 9.0; 29 rounds, 3 screenings | 1,058,927 |
| 16:55 | 14.2 | 4.8; 27 rounds | 3.5; 16 iterations | 5.7; 16 rounds, 1 screening | 1,081,726 |
| 17:00, with a trip | 15.6 | 4.6; 22 rounds | 3.4; 14 iterations | 7.3; 27 rounds, 1 screening | 1,109,270 |

The mean warm forecast takes 15.8 s. **Its limit is 2.4 s:** feeders 1.56, master 0.48, screening 0.21, plan 0.15.

|Phase|Rounds|50%|90%|Last|States, %|Why last, ms|Request, ms|Core-s|
|-|-|-|-|-|-|-|-|-|
|ingest||||0.19|0 0 0 4 0 96|||0.0|
|master||||1.77|2 0 1 0 0 97|||1.0|
|start|2.0|0.54|0.68|0.81|74 2 1 0 22 0|45 223 1 2|269; 442|16.4|
|steps|49.0|3.84|4.58|5.30|74 2 3 0 21 0|464 851 109 41|72; 164|110.0|
|other rounds|1.0|0.06|0.07|0.07|76 3 4 0 17 0|-1 0 11 1|59; 72|1.6|
|rounding|2.0|0.83|1.05|1.28|76 1 0 0 22 0|282 185 -10 -1|397; 739|26.0|
|verify|2.0|0.69|0.79|0.87|71 9 5 0 16 0|-29 5 194 8|338; 456|18.1|
|store|2.0|0.20|0.21|0.21|2 0 16 2 5 76|0 0 0 9|7; 31|0.1|
|plan||||1.91|0 0 0 0 0 100|||0.1|
|reduce|1.0|1.25|1.44|1.50|81 1 1 0 17 0|245 6 -8 -2|1238; 1554|37.4|
|screening|1.7|1.31|1.45|1.49|83 2 2 0 13 0|136 18 -1 29|361; 760|38.8|
|publish||||0.10|0 0 0 3 0 97|||0.0|
|all|60.7|12.95|14.51|15.76|53 2 2 0 13 30|1143 1288 296 87|75; 1139|249.4|

The required solve and the plan take 8.2 s before the whole solve begins. A solve has 1.6 s of fixed cost, in its start, rounding, verification and storage.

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

## Checkpoints

One run each, with the same grids and the default deadline. Latencies are in seconds, from 16:45. A result marked C was cut short, P lacks its plan, and U has unpriced overloads.
Each commit has several changes, so these are not their separate gains, and the iteration counts are chaotic.

| Commit | Changes since the row above | `case10192_epigrids` | `case13659_pegase` | `case19402_goc` |
|---|---|---|---|---|
| 41474db7 | | 69.4, 17.5, 14.2, 15.6 | 238, 76, 227 with a long deadline | At 1046774c, with a long deadline, the cold forecast had not ended after about 600 s |
| 33dd783e | One solve in a usual forecast; partial screenings; less memory traffic; a shorter serial part of the master | 44.9, 10.3, 9.0, 10.3 | 85.8 CPU, 69.6 P, 41.9 | 85.7 CP, 78.4, 70.7 |
| bb9cb3f2 | Shifted warm plans; a cold case finds its N-1 rows with its plan | At the peak, from 18:45: 85.3, 34.8, 46.7 | 85.8 CPU, 70.2, 85.8 C | 85.8 CP, 75.0, 69.9 |
| 2fef1048 | Carried cuts; blocked steps stop at their limits; one test of suspicious terms | Not run | 85.8 CPU, 73.2 | 85.7 CPU, 85.7 CPU, 85.7 CPU |

From the first row to the second, the costs of `case10192_epigrids` changed by at most 0.05%, and its mean warm forecast fell from 249 to 140 core-seconds in the workers.
A plan's warm run on `case13659_pegase` fell from 44-58 iterations to 19-24 by bb9cb3f2.

**Shedding multiplied the solves.** At bb9cb3f2, each warm forecast of the peak had three, and each of `case19402_goc`, which sheds 12 MW, had two.
At 2fef1048, the first of those two was not kept as an incumbent, so every forecast published its unsecured solution instead. e9b2723e and 808a3c9c corrected both.

## After the speed work: 808a3c9c

Seed 64219, which was not used in development, with the default deadline. The rows are the means of 16:50, 16:55 and 17:00; [the forecasts](secure-day-five-networks.md) are listed apart.
Phases with under 0.5 s are omitted, but count in `all`.

**`case13659_pegase`:** 55.7 s. **The limit is 8.9 s:** feeders 5.2, master 2.5, screening 1.1, plan 0.1. Only one of the three has a plan, and the cores waited for their host for 6% of their CPU time.

|Phase|Rounds|50%|90%|Last|States, %|Why last, ms|Request, ms|Core-s|
|-|-|-|-|-|-|-|-|-|
|master||||13.38|0 0 0 0 0 100|||1.6|
|start|3.0|0.56|0.68|0.76|78 3 1 0 18 0|92 52 50 5|149; 360|17.1|
|steps|157.0|14.94|18.45|22.19|72 4 3 0 22 0|1198 4100 1586 367|89; 187|427.6|
|screening|15.7|9.54|11.12|11.87|76 3 2 0 18 0|1369 686 177 100|318; 2016|274.0|
|rounding|2.7|1.13|1.53|1.93|72 2 0 0 25 0|234 538 32 -1|407; 969|36.1|
|verify|2.3|0.99|1.21|1.34|64 11 4 0 20 0|7 3 329 14|388; 705|25.1|
|reduce|1.0|1.34|1.53|1.63|81 4 1 0 14 0|161 51 108 -26|1316; 1928|39.7|
|plan||||1.04|1 0 0 0 0 99|||0.3|
|all|192.3|44.24|50.35|55.65|51 3 2 0 14 30|3064 5437 2418 493|91; 1254|834.6|

**`case19402_goc`:** 26.5 s. **The limit is 4.3 s:** feeders 2.2, master 1.1, screening 0.8, plan 0.3.

|Phase|Rounds|50%|90%|Last|States, %|Why last, ms|Request, ms|Core-s|
|-|-|-|-|-|-|-|-|-|
|master||||5.50|1 0 0 0 0 99|||1.8|
|start|3.3|0.58|0.69|0.79|78 1 1 0 19 0|94 110 2 1|148; 313|17.3|
|steps|59.3|5.02|6.23|7.37|72 2 2 0 23 0|586 1544 153 71|77; 197|145.8|
|screening|5.3|4.49|5.08|5.40|82 2 1 0 15 0|680 187 13 21|275; 1982|133.7|
|rounding|2.0|0.99|1.31|1.56|74 1 0 0 25 0|262 300 -1 4|494; 896|31.6|
|verify|1.3|0.47|0.54|0.61|71 8 6 0 15 0|-22 0 163 -4|348; 487|12.3|
|plan||||2.51|0 0 0 0 0 100|||0.1|
|reduce|1.0|1.37|1.60|1.69|82 1 1 0 16 0|284 53 -8 -5|1379; 1839|41.9|
|all|75.3|21.97|24.50|26.49|49 1 1 0 12 36|1890 2196 337 101|81; 1515|387.2|

**`case9241_pegase`:** 17.3 s. **The limit is 2.7 s:** feeders 1.8, master 0.5, screening 0.2, plan 0.1.

|Phase|Rounds|50%|90%|Last|States, %|Why last, ms|Request, ms|Core-s|
|-|-|-|-|-|-|-|-|-|
|master||||2.24|1 0 0 0 0 98|||0.7|
|start|2.0|0.41|0.47|0.54|80 2 1 0 17 0|80 51 -2 1|155; 399|12.2|
|steps|64.0|4.74|5.50|6.66|76 2 3 0 19 0|386 1244 192 92|69; 132|136.1|
|screening|5.3|1.62|1.88|1.95|65 1 1 0 32 0|232 81 14 6|327; 873|39.4|
|rounding|2.3|0.91|1.17|1.35|76 1 0 0 23 0|161 279 0 1|384; 677|28.7|
|verify|1.0|0.36|0.40|0.47|73 9 5 0 14 0|-31 0 151 -7|357; 486|9.4|
|plan||||1.46|0 0 0 0 0 100|||0.1|
|reduce|1.0|1.34|1.55|1.73|81 1 1 0 17 0|355 12 24 -3|1338; 1757|40.2|
|all|78.3|13.95|15.57|17.30|54 1 2 0 15 28|1185 1669 393 103|71; 1077|269.7|

**`case10480_goc`:** 66.9 s. **The limit is 7.6 s:** feeders 5.4, master 1.5, screening 0.5, plan 0.2. Its states are 56 2 1 0 18 23, and its long tail is 6.8 s.

## What stands in the way

The first three networks take about six times their limits, and the last nine times, against the aim of two.

| Obstacle | Measurement at 808a3c9c |
|---|---|
| The first run of a cold `case13659_pegase` | 232 iterations. The forecast ends at its cutoff without N-1 limits, and the next two need 129 and 244 rounds to find them, which costs them their plans |
| A cold case's N-1 limits on `case19402_goc` | 122 rounds and 4.1 complete screenings after the plan, which take 50 s |
| Screenings of `case10480_goc` without N-1 limits | 57 and 52 s of its first two forecasts. The next two take 182 and 188 rounds |
| The master and the feeders alternate | On the first three networks, an iteration takes 0.14-0.23 s, of which the master's 0.035-0.09 s are serial. The workers wait for the coordinator for 28-36% of the time |
| The tail of a round | The last worker ends 29-33% of a round after the median one. One feeder causes 57-66% of that |
| A complete screening | 3.4-3.9 s on the two largest networks, with gradients and margins |
| Fixed costs | `reduce`, the plan, the start, rounding and verification take 5.6-7.2 s, which alone exceeds the 5 s target of `case10192_epigrids` |

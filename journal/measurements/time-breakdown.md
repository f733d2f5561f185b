# Where the time goes

`python -m benchmarks.time_breakdown GRID` runs a cluster whose nodes log every call, round, computation and disk write, and divides each warm forecast's latency
into consecutive segments. All runs have 2,400 feeders and 32 workers. A row is the mean per forecast of the sum over a phase's rounds.

| Column | Meaning |
|---|---|
| 50%, 90%, Last | Seconds until that share of the workers had replied. A serial phase has only its duration |
| States | The workers' time until 90%: **computing**; runnable without a **core**; **sending**; waiting for a **disk**; for other **workers**; for the **coordinator** or gateway |
| Why last | The last worker's delay after the median one: more **work** in general; more in its longest **feeder**; more waiting for a **core**; anything **else**, such as a late request or a fault |
| Request | From sending one request to a worker until its reply: the median, and the slowest 1% |
| Core-s | The CPU time of the workers' computation |

## The limit

The benchmark measures a matrix product and a memory copy, on one core and on all at once, and counts the work that the forecast did.
Each part needs the larger of its arithmetic and its memory time. The parts are consecutive, so the limit is their sum.

| Part | Counted | Work per unit, estimated from block sizes | Runs on |
|---|---|---|---|
| Feeders | Nodes times factorizations in the rounds, with those of trials | 2.8 Mflop and 0.61 MB per 1,740 nodes | All cores |
| Master | Buses times iterations | 0.4 Gflop and 0.15 GB per 10,192 buses | One core |
| Screening | Buses times screened outages | 7.2 Mflop per 10,192 buses | All cores |

It is the limit of this method at its iteration counts. Standalone solves, verification, plans, messages and disks count as free.

## The first tables: b575975e

Seed 5311, 16:30 to 17:05, seven warm forecasts, one run each. The machine has 32 virtual AMD EPYC cores with 512 KiB of L2 cache each.
One core alone reaches 40 Gflop/s and 10-17 GB/s. With all busy, each reaches 25 Gflop/s and 2.5 GB/s, so the 32 cores are worth 20.

**As found:** p50 5.06 s, at most 6.58 s; cold 12.1 s. **The limit is 0.80 s:** feeders 0.56, master 0.24.

|Phase|Rounds|50%|90%|Last|States, %|Why last, ms|Request, ms|Core-s|
|-|-|-|-|-|-|-|-|-|
|ingest||||0.10|0 0 0 3 0 97|||0.0|
|load||||0.03|0 0 0 0 0 100|||0.0|
|master||||0.63|3 0 1 0 0 96|||0.5|
|start|1.0|0.72|0.93|1.04|73 5 1 0 22 0|153 46 125 4|698; 1147|21.8|
|steps|16.6|1.32|1.60|1.85|71 5 3 0 20 0|45 177 270 45|73; 149|36.6|
|rounding|1.0|0.53|0.61|0.72|79 5 1 0 15 0|35 111 41 1|487; 911|15.7|
|assemble||||0.03|0 0 0 0 0 100|||0.0|
|verify|1.0|0.40|0.48|0.55|68 12 5 0 16 0|-5 0 153 4|389; 604|10.5|
|store|1.0|0.11|0.12|0.12|1 0 18 60 4 17|0 0 0 13|54; 121|0.0|
|publish||||0.04|6 1 0 12 0 82|||0.1|
|all|20.6|3.90|4.58|5.12|58 5 3 2 15 18|228 333 589 67|76; 883|85.2|

**Generated:** p50 1.88 s, at most 2.06 s; cold 3.6 s. **The limit is 0.40 s:** feeders 0.27, master 0.13.

|Phase|Rounds|50%|90%|Last|States, %|Why last, ms|Request, ms|Core-s|
|-|-|-|-|-|-|-|-|-|
|ingest||||0.13|0 0 0 7 0 93|||0.0|
|load||||0.02|0 0 0 0 0 100|||0.0|
|master||||0.29|4 0 2 0 0 94|||0.3|
|start|1.0|0.07|0.09|0.10|73 4 4 0 19 0|13 0 11 2|71; 108|2.1|
|steps|10.9|0.59|0.67|0.73|75 2 4 0 19 0|43 18 58 22|49; 93|16.2|
|assemble||||0.03|0 0 0 0 0 100|||0.0|
|verify|1.0|0.30|0.37|0.41|65 11 5 0 19 0|-5 1 111 4|296; 412|7.7|
|store|1.0|0.07|0.09|0.10|0 0 23 33 6 37|0 0 0 22|31; 144|0.0|
|publish||||0.04|4 0 0 9 0 86|||0.1|
|all|13.9|1.55|1.74|1.85|47 3 4 3 13 30|51 20 180 50|50; 359|26.5|

No worker was last in more than 15% of the rounds. Half of the tail is a worker that waited for its core: the virtual cores waited for their host for 3-4% of their time.
The run with N-1 and reserves lost 38% of its time in that way, and reached its timeout before it printed its table.

The workers mostly compute, so each needs less to do. START takes ten times as long as on the generated grid, because 6% of the feeders are solved by themselves.

## Changes

**The standalone solve continues from the previous case's** (b3873069). Its iterate follows the feeder's own in the warm start. It keeps its device positions unless a step
promises 3% of an emergency excess; otherwise it starts cold, as before. A second solve at another bus voltage continues from the first. A cold case reads no warm start.

| CPU ms per standalone solve, 48 consecutive pairs each | IEEE 342 | Ckt7 | Ckt24 |
|---|---|---|---|
| Cold | 21.2 | 17.2 | 58.1 |
| Warm, with devices relaxed and rounded again | 5.9 | 5.9 | 23.6 |
| Warm, with held devices | 6.0 | 2.7 | 4.2 |
| As adopted, with the three power flows: before; after | 42; 24 | 22; 7 | 67; 24 |

Ckt24 falls back to the cold solve in 15% of the cases, which is now START's tail. The largest loading agrees with the cold solve's within 0.3%, except in one Ckt7, where the cold
solve itself alternates between two positions of a capacitor, 17% apart. Ckt7 rests on its emergency voltage limit, so in 17% of its cases one solve calls that limit exceeded and the other does not.

| 1,200 feeders as found, seed 5312, three alternating runs | 14f8d326 | 0456bbae |
|---|---|---|
| START: seconds | 0.68, 0.61, 0.53 | 0.43, 0.29, 0.30 |
| START: core-seconds | 12.4, 11.6, 10.6 | 6.9, 5.4, 5.5 |
| Rounding: core-seconds | 6.8, 6.5, 6.1 | 7.1, 6.0, 5.6 |
| Warm p50, s | 3.78, 2.85, 2.58 | 3.57, 2.39, 2.25 |
| The cores' wait for their host, s | 71, 10, 1 | 200, 1, 3 |

START's gain exceeds the range of the runs; the latency's ranges overlap. The later commit also had the next table's first change, which affects only the rounding.
Its objective was higher by 0 to 1.4e-4. That omits the cost of the feeders' excesses, which no summary states. With that cost, in 55 pairs of warm solves from the same state on three grids of 150 feeders, the total
was 0.9e-4 lower on average, and from 9.8e-4 lower to 2.4e-4 higher. In one morning hour it was higher in all 11. **The costs are therefore close, but not equal.**

| Tried or examined | Result |
|---|---|
| After a warm start, a trial of positions must promise a tenth of an operation's cost (571bf770) | Four fifths of the trials promise less, and gain 1e-6 of the cost. But rounding's time fell within its noise, and one result cost more than holding every device. Reverted |
| Placement that balances each phase's cost, not their sum | Simulated from measured times: the slowest workers' sum fell by 1-11%, mostly in START, which has shrunk since. Not built |
| One compiled call for a worker's steps | A wrong guess. Python is 8-15% of a step, and the copies of the state another 8%. Nearly half of a worker's time is Python and NumPy, but in the release check, prices and setup, over many short calls |
| Non-temporal stores for the state | Its export is 1-2% of a feeder's time. Not built |

**Why rounds take twice as long as in one process.** A core has 0.6 of its arithmetic rate while all 32 are busy, and the slowest worker takes 1.35 times the mean. That explains the factor.

**Why the generated grid was 3-10% slower than 7f6e97a7.** In one process, on 200 feeders and 12 warm forecasts, 451211c9 needs 2% more factorizations, and one pair of runs gave 2% more CPU time:
4.28 against 4.20 ms per feeder. A second pair gave 5% less, so no cause beyond the factorizations was found.

## The tables after that: 0ba49240

Seed 5311, from 16:30, one run each, on a machine like the first, whose cores waited for their host for less than 0.5% of their time. The commit also has look-ahead, and other changes to the master.
Six or seven warm forecasts give no p99.

| Workload | Cold, s | Warm p50; maximum, s | Target p50 | Limit: feeders + master + screening, s | Mean over the limit |
|---|---|---|---|---|---|
| As found | 11.4 | 3.65; 6.38 | 2 | 0.58 + 0.16 = 0.73 | 5.5 |
| With N-1 and reserves | 18.0 | 7.27; 13.7 | 5 | 1.22 + 0.31 + 0.23 = 1.76 | 5.5 |
| The secure day, with an hour of look-ahead | 54.4 | 20.7; 35.6 | 10 | 0.95 + 0.21 + 0.51 = 1.67, without the plan | 13 |

**As found.** START fell from 21.8 to 10.1 core-seconds. Much of the latency's fall from 5.06 s is the quieter host.

|Phase|Rounds|50%|90%|Last|States, %|Why last, ms|Request, ms|Core-s|
|-|-|-|-|-|-|-|-|-|
|ingest||||0.08|0 0 0 4 0 96|||0.0|
|load||||0.03|0 0 0 0 0 100|||0.0|
|master||||0.55|3 0 1 0 0 96|||0.5|
|start|1.0|0.32|0.39|0.45|81 2 1 0 16 0|43 92 -3 -2|324; 477|10.1|
|steps|17.0|1.28|1.48|1.67|77 2 3 0 17 0|72 127 166 34|70; 134|36.7|
|rounding|1.0|0.43|0.53|0.60|80 1 0 0 18 0|71 104 -10 0|416; 803|13.7|
|assemble||||0.02|0 0 0 0 0 100|||0.0|
|verify|1.0|0.38|0.44|0.49|73 9 5 0 14 0|-39 0 129 16|376; 497|10.3|
|store|1.0|0.10|0.12|0.12|1 0 0 90 0 9|0 0 0 28|51; 123|0.0|
|publish||||0.05|4 0 0 24 0 72|||0.1|
|all|21.0|3.22|3.67|4.05|60 3 2 3 13 19|147 323 282 76|72; 518|71.3|

**With N-1 and reserves:**

|Phase|Rounds|50%|90%|Last|States, %|Why last, ms|Request, ms|Core-s|
|-|-|-|-|-|-|-|-|-|
|ingest||||0.07|0 0 0 4 0 96|||0.0|
|load||||0.03|0 0 0 0 0 100|||0.0|
|master||||1.40|2 0 0 0 0 97|||1.0|
|start|1.0|0.32|0.38|0.46|79 2 1 0 18 0|80 53 12 -1|316; 500|9.8|
|steps|33.2|2.79|3.30|3.87|76 2 2 0 20 0|226 652 168 41|78; 157|80.9|
|screening|1.7|1.41|1.56|1.60|83 2 1 0 14 0|179 19 0 -2|385; 772|41.6|
|other rounds|0.7|0.04|0.05|0.05|77 3 4 0 16 0|-4 0 8 3|62; 75|1.2|
|rounding|1.3|1.27|1.45|1.54|83 1 0 0 16 0|205 70 -1 0|954; 1504|38.7|
|assemble||||0.03|0 0 0 0 0 100|||0.0|
|verify|1.0|0.38|0.44|0.51|73 8 5 0 15 0|-5 1 128 2|379; 524|10.3|
|store|1.0|0.06|0.08|0.09|1 0 3 79 3 14|0 0 0 28|27; 84|0.0|
|publish||||0.05|6 0 0 9 0 84|||0.1|
|all|39.8|7.83|8.84|9.69|64 2 2 1 14 17|682 795 315 72|81; 1035|183.5|

**The secure day.** Every forecast was published with its plan. `reduce` prepares each feeder's totals for the plan, and `screening` includes the plan's passes.

|Phase|Rounds|50%|90%|Last|States, %|Why last, ms|Request, ms|Core-s|
|-|-|-|-|-|-|-|-|-|
|ingest||||0.16|0 0 0 2 0 98|||0.0|
|load||||0.02|0 0 0 0 0 100|||0.0|
|plan||||10.73|0 0 0 0 0 100|||0.1|
|reduce|1.0|1.36|1.59|1.71|83 2 1 0 15 0|324 32 -12 0|1369; 1752|42.3|
|screening|4.0|2.67|2.97|3.29|79 2 2 0 17 0|476 46 55 40|334; 752|75.5|
|master||||1.09|3 0 1 0 0 95|||1.2|
|start|1.0|0.32|0.40|0.47|77 2 1 0 20 0|18 113 9 3|324; 514|10.0|
|steps|22.7|1.90|2.27|2.69|75 2 3 0 20 0|207 401 137 41|78; 165|55.1|
|other rounds|0.5|0.03|0.04|0.04|73 4 4 0 20 0|-1 0 9 0|60; 80|0.8|
|rounding|1.0|0.99|1.17|1.28|81 1 0 0 18 0|249 33 4 1|998; 1426|30.3|
|assemble||||0.03|0 0 0 0 0 100|||0.0|
|verify|1.0|0.39|0.46|0.52|71 9 4 0 15 0|-33 0 154 5|387; 545|10.5|
|store|1.0|0.09|0.09|0.10|1 0 17 53 4 25|0 0 0 16|42; 85|0.0|
|publish||||0.14|2 0 0 2 0 96|||0.1|
|all|32.2|19.94|21.16|22.26|33 1 1 0 7 57|1241 625 354 105|86; 1463|225.9|

The same forecasts at 13af1f80, after further changes to the plan, in one run whose cores waited 789 s for their host: cold 56.6 s, p50 19.3 s, at most 27.2 s, all with their plans.
The mean of 21.8 s has 9.1 of the plan, 3.5 of screenings, 3.1 of steps and 1.8 of `reduce`. A warm plan took 13-30 iterations.

## What stands in the way

This is the state at 0ba49240. [The plan](../decisions/plan-latency.md), [the master](../decisions/master-speed.md), [the secured interval](../decisions/secure-interval-speed.md) and
[rounding](../decisions/rounding.md) have the later work on these obstacles, with the cause of the slow rounding.

| Obstacle | Measurement | What would remove it |
|---|---|---|
| The plan runs on the coordinator alone | 10.7 of the secure day's 22.3 s, with every worker idle. A warm plan took 17-36 iterations, and two rejected searches 26 and 30 more | Fewer iterations, or its intervals on the workers |
| The workers' CPU time | As found, 71 core-seconds need 2.2 s with perfect balance and no serial work. Steps and rounding take 2.7 times the limit of their factorizations | Fewer rounds. No single kernel or Python function has more than a tenth |
| Rounding with N-1 rows | 30 core-seconds per round, against 14 without them. The cause was not found | |
| `reduce` and the screenings | 42 and 76 core-seconds. A screening of all 17,725 outages takes 24, or 1.4 ms per outage | |
| The tail | From the median worker to the last, 0.8 s as found and 1.9 s with N-1. Two fifths of it is one feeder that needs more steps than usual, which no placement foresees | Handing a feeder to an idle worker, which needs its state and not only its model |
| Serial phases | The master, ingest, storage and publication take 0.85 s as found | Assembling the master's own terms during a round |

## Several machines

[A later run](secure-day-on-many-machines.md) repeated this comparison without its flaws.

One machine cannot answer this: **where does the secure day's time go across real machines, and do 128 cores cut its slowest forecasts to 0.6 of those on 32?**

**No, not as measured: the slowest forecast took 17.8 s on 128 cores and 13.1 s on 32.** The comparison is too disturbed to give a ratio. Perfect scaling of
the parallel phases, 5.7 of 7.6 s, would give 0.43. With look-ahead, three quarters of the time was the serial plan, so no count of cores could give 0.6.

The solver of abb833f8 or shortly after, before a late plan was finished in the background. Seed 5313, 16:30 to 17:05, with N-1 and reserves, seven warm forecasts, one run each. The 16 virtual machines have 8 AMD EPYC cores each, and a round trip of at least 2 ms. Their traffic
passes through a tunnel on their own cores, and their speeds can differ twofold. All had workers. The cluster was then reduced to four machines with workers, and two more with only replicas, and solved the same tables.

- The first run's leader was on a machine whose cores waited 1,084 s for their host in all, against 135-333 s on five others. The second run had another leader.
- The first run had no relays, although they are the default at its size. `cluster scale` added them for the second, whose requests were therefore timed at the workers, without the network.
- The second run began with the first one's device positions, so it took 146 iterations against 175.

**128 cores:** p50 12.7 s, at most 17.8 s; cold 40.2 s. The limit is 0.44 s.

|Phase|Rounds|50%|90%|Last|States, %|Why last, ms|Request, ms|Core-s|
|-|-|-|-|-|-|-|-|-|
|ingest||||0.21|0 0 0 3 0 97|||0.0|
|load||||0.04|0 0 0 0 0 100|||0.0|
|master||||3.61|1 0 1 0 0 98|||3.4|
|start|1.0|0.22|0.26|0.36|27 9 13 0 50 0|-10 77 51 29|98; 294|9.2|
|steps|25.9|2.69|3.62|4.18|13 6 26 0 55 0|74 327 673 412|45; 163|60.0|
|screening|1.4|0.90|1.13|1.26|23 4 8 0 64 0|90 12 83 172|234; 836|34.2|
|other rounds|0.6|0.07|0.08|0.08|10 4 42 0 44 0|1 3 10 -1|37; 196|1.0|
|rounding|1.1|0.33|0.56|0.70|35 8 5 0 52 0|67 29 262 20|194; 612|25.4|
|assemble||||0.16|0 0 0 0 0 100|||0.0|
|verify|1.0|0.35|0.43|0.49|20 8 43 0 29 0|11 21 192 -91|233; 673|10.9|
|store|1.0|0.30|0.33|0.34|0 0 17 34 8 41|0 0 0 46|89; 260|0.1|
|publish||||0.19|0 0 0 8 0 91|||0.1|
|all|32.0|9.06|10.62|11.62|11 4 13 1 31 40|233 468 1271 587|51; 485|144.3|

**32 cores:** p50 6.7 s, at most 13.1 s. The limit is 0.80 s.

|Phase|Rounds|50%|90%|Last|States, %|Why last, ms|Request, ms|Core-s|
|-|-|-|-|-|-|-|-|-|
|ingest||||0.22|0 0 0 6 0 94|||0.0|
|load||||0.03|0 0 0 0 0 100|||0.0|
|master||||1.26|2 0 0 0 0 97|||0.9|
|start|1.0|0.25|0.34|0.44|67 5 1 0 28 0|77 43 64 5|250; 462|7.5|
|steps|21.9|1.38|2.07|2.66|56 7 2 0 35 0|220 289 595 182|58; 156|37.8|
|rounding|1.0|0.57|0.74|0.86|73 5 1 0 22 0|230 17 50 -7|187; 946|17.5|
|screening|1.1|0.87|1.05|1.09|72 7 4 0 18 0|163 16 26 9|354; 878|24.0|
|assemble||||0.07|0 0 0 0 0 100|||0.0|
|verify|1.0|0.38|0.53|0.66|56 13 4 0 27 0|56 12 184 29|370; 865|9.7|
|store|1.0|0.06|0.07|0.09|0 0 1 49 10 40|0 0 0 30|1; 9|0.0|
|publish||||0.16|3 1 0 25 0 71|||0.1|
|other rounds|0.3|0.01|0.02|0.02|40 13 4 0 44 0|0 0 9 3|26; 107|0.2|
|all|27.3|5.27|6.56|7.57|46 5 2 1 20 25|747 377 928 251|62; 677|97.7|

At 128 cores the workers compute for 11% of the time. The median worker needs 20 ms for a step, but sending the 128 requests took the leader 13-120 ms, and the last worker took three to five times the median.
A late worker's feeders have about 19 different standbys, and the leader encodes a history for each on its event loop: these forecasts sent 21 to 1,959 hedged requests, against at most 5 on 32 cores.

**With an hour of look-ahead, on 128 cores,** no plan was ready within its 35 s, so every forecast counts as infinite. Three, from the start of the case until its result was stored:

|Phase|Rounds|50%|90%|Last|States, %|Why last, ms|Request, ms|Core-s|
|-|-|-|-|-|-|-|-|-|
|load||||0.03|0 0 0 0 0 100|||0.0|
|plan||||31.07|0 0 0 0 0 100|||0.7|
|reduce|1.0|0.50|0.60|1.02|49 10 23 0 17 0|83 93 461 -119|514; 1061|38.6|
|screening|11.0|3.59|4.24|5.03|28 3 7 0 63 0|266 66 101 1011|128; 413|152.4|
|master||||1.72|1 0 2 0 0 97|||1.8|
|start|1.0|0.12|0.19|0.23|36 10 10 0 44 0|15 10 65 16|89; 248|8.7|
|steps|19.0|1.48|1.92|2.33|17 6 22 0 55 0|69 244 465 67|35; 142|41.4|
|rounding|1.0|0.19|0.31|0.46|46 8 4 0 42 0|132 57 45 33|173; 400|18.6|
|assemble||||0.06|0 0 0 0 0 100|||0.0|
|verify|1.0|0.26|0.32|0.41|25 7 35 0 32 0|41 29 119 -37|231; 393|10.3|
|store|1.0|0.26|0.27|0.32|0 0 11 68 4 17|0 0 0 65|103; 175|0.1|
|all|35.0|39.27|40.72|42.67|5 1 3 0 10 81|607 500 1256 1036|52; 523|272.6|

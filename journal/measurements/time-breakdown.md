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

## Several machines

One machine cannot answer this: **where does the secure day's time go across real machines, and do 128 cores cut its slowest forecasts to 0.6 of those on 32?**

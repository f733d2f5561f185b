# The secure day on many machines

One machine with 32 cores cannot answer two questions.

1. **Do 128 cores cut the secure day's p99 to 0.6 of that on 32?** The [earlier attempt](time-breakdown.md#several-machines) had a contended leader, no relays and other initial conditions on each size.
2. **What does the loss of one of two sites, 20 ms apart, cost during a solve at the evening peak?** The target is every forecast within 90 s, and no feeder cold.

## Method

The grid is `testbed.real_day --feeders 2400 --seed 97101 --as-found --security --reserves --interfaces`, with an hour of look-ahead. That seed was not used in development.

| Question | Machines, of eight cores each | Forecasts |
|---|---|---|
| 1 | Three have the replicas, the coordinators and the gateways, and no worker. One cluster has workers on 16 more, with relays, and a second on four of those | 17:30 to 19:30. The run was to last until 20:30, and was stopped at a time fixed in advance. Both clusters start cold, and solve each forecast in turn |
| 2 | Each site has one machine without workers and two with them. The third of the former is the witness, and has the client | From 18:45. The leader's site and the other one are cut off in turn, each during a forecast |

`benchmarks.time_breakdown.remote` submits the forecasts and prints the tables. Each figure is one run of 12b0ed2e, with spans logged.

The machines are virtual AMD EPYCs without AVX-512. Their traffic passes through a tunnel on their own cores, which is slower than a real network, and a round trip takes at least 2 ms.
In a short test, their median cores differed by up to 30%. During the first question's run, the leader's machine waited for its host for 6% of its busy time, and those with workers for 1-14%.

## 128 cores against 32

**No: the slowest of 24 warm forecasts took 26.8 s against 30.0 s, which is 0.89.** So few give no p99. Both clusters published every forecast with its plan, and with the same objective and iterations.

| Seconds | 128 cores | 32 cores | Ratio |
|---|---|---|---|
| Cold | 41.9 | 59.1 | 0.71 |
| Warm p50 | 14.3 | 19.1 | 0.75 |
| Warm maximum, at 19:00 on both | 26.8 | 30.0 | 0.89 |
| Mean | 15.4 | 20.2 | 0.76 |
| Of that, serial: ingest, load, plan, master, assembly and publication | 9.6 (63%) | 9.3 (46%) | 1.03 |
| Of that, parallel | 5.7 | 10.9 | 0.53 |

The ratios of single forecasts are 0.54-0.89. A warm forecast sent at most 29 hedged requests on 128 cores, and 20 of them sent none.

- **The serial share decides.** With perfect scaling of everything else, the mean would just reach 0.60. At 19:00 the plan and the master took 16.8 s on 32 cores, and 20.6 s for the same work on 128, so the leader's speed varies too.
- **The parallel phases gain 1.9 times, not 4.** The median worker's steps gain 3.1 times, but the last worker's only 1.8: one feeder that needs more work than usual is over half of its delay. A screening uses at most 64 workers.
- **The routes left** are the plan's intervals on the workers, and a faster solve of the hardest feeders. Sending and hedging no longer matter.

The [columns](time-breakdown.md) are means per warm forecast. **128 cores:**

|Phase|Rounds|50%|90%|Last|States, %|Why last, ms|Request, ms|Core-s|
|-|-|-|-|-|-|-|-|-|
|ingest||||0.28|0 0 0 3 0 97|||0.0|
|load||||0.02|0 0 0 0 0 100|||0.0|
|plan||||6.68|0 0 0 0 0 100|||0.1|
|reduce|1.0|0.39|0.56|0.73|60 2 9 0 29 0|160 145 28 3|394; 696|43.2|
|master||||2.23|0 0 1 0 0 99|||1.4|
|start|2.3|0.16|0.33|0.58|43 2 4 0 50 0|55 331 29 7|60; 262|19.1|
|steps|34.6|0.99|1.46|2.70|46 3 16 0 36 0|258 957 289 208|23; 110|88.3|
|screening|1.4|0.60|0.69|0.77|36 1 4 0 60 0|113 28 10 18|180; 574|31.8|
|other rounds|0.5|0.01|0.01|0.02|38 2 31 0 29 0|1 1 2 3|18; 37|0.6|
|rounding|1.0|0.18|0.32|0.50|54 2 2 0 42 0|131 163 12 8|170; 448|23.0|
|assemble||||0.16|0 0 0 0 0 100|||0.0|
|verify|1.0|0.20|0.24|0.27|37 3 40 0 20 0|22 4 21 24|179; 318|11.4|
|store|1.0|0.11|0.14|0.16|0 0 3 75 1 21|0 0 0 50|51; 186|0.0|
|publish||||0.26|1 0 0 9 0 91|||0.2|
|all|42.9|12.28|13.40|15.36|13 1 3 1 11 72|741 1630 392 321|25; 430|219.0|

**32 cores:**

|Phase|Rounds|50%|90%|Last|States, %|Why last, ms|Request, ms|Core-s|
|-|-|-|-|-|-|-|-|-|
|ingest||||0.28|0 0 0 3 0 97|||0.0|
|load||||0.03|0 0 0 0 0 100|||0.0|
|plan||||6.55|0 0 0 0 0 100|||0.1|
|reduce|1.0|1.38|1.67|1.92|77 3 1 0 18 0|400 65 75 2|1361; 2091|41.6|
|master||||2.05|1 0 0 0 0 99|||0.6|
|start|2.3|0.62|0.89|1.18|68 3 1 0 28 0|209 305 44 5|270; 691|19.8|
|steps|34.6|3.05|3.85|4.80|69 3 5 0 24 0|598 853 225 76|71; 352|85.7|
|screening|1.4|0.95|1.12|1.22|77 4 3 0 17 0|251 22 -1 -2|329; 612|27.8|
|other rounds|0.5|0.02|0.03|0.03|61 4 10 0 25 0|3 1 5 2|50; 103|0.5|
|rounding|1.0|0.72|0.91|1.06|75 3 1 0 21 0|269 56 12 0|689; 1151|22.3|
|assemble||||0.16|0 0 0 0 0 100|||0.0|
|verify|1.0|0.43|0.50|0.54|70 8 7 0 15 0|35 2 56 19|412; 546|11.2|
|store|1.0|0.12|0.12|0.13|0 0 30 27 7 36|0 0 0 17|56; 84|0.0|
|publish||||0.25|2 0 0 3 0 95|||0.2|
|all|42.9|16.60|18.41|20.20|35 2 2 0 11 51|1765 1305 417 118|76; 1408|209.8|

## Losing a site

**Every forecast was published within 90 s and no feeder started cold, but one lost its plan, which counts as infinite. The target is therefore missed.**

Each site had 16 workers. A fault is a partition that drops packets silently; no process was killed. Except before 19:20, it was healed after the publication, and the next forecast waited for clean health.

| Forecast | Site that was cut off | Seconds after the submission | Latency, s | Iterations | Plan | New leader after, s | On 32 cores above, s |
|---|---|---|---|---|---|---|---|
| 18:45 | None; cold | | 57.4 | 79 | Yes | | |
| 18:50 | None | | 18.3 | 28 | Yes | | 22.0 |
| 18:55 | The leader's | 10 | 69.7 | 66 | Yes | 0.9 | 28.6 |
| 19:00 | The other | 10 | 25.1 | 28 | **No** | | 30.0 |
| 19:05 | The leader's | 5 | 47.9 | 50 | Yes | 1.0 | 21.1 |
| 19:10 | The other | 14 | 31.9 | 40 | Yes | | 23.2 |
| 19:15 | The leader's | 15 | 47.7 | 21 | Yes | 1.2 | 18.7 |
| 19:20 | Still the former leader's | | 25.4 | 27 | Yes | | 19.1 |
| 19:25 | The other | 2 | 23.4 | 23 | Yes | | 19.2 |

The last column began at 17:30, so it has other initial conditions and iterations, and is only a rough reference.

**The failover is not the cost.** The new leader starts the case again, so the time until the fault is lost. Its plans took 12-15 s and 30-51 iterations, against 5-8 s and 15-21 under a leader that stayed.
The probable cause is that the screening of the last plan, which follows its publication, is only in the former leader's memory. The rounds then run on half of the cores.

### Open

The plan [leaves twice the last binding solve's time](../decisions/look-ahead-policy.md#when-the-plan-is-dropped). At 18:55 that solve took 42 s on 16 cores, so the plan of 19:00 had 5.4 s, and was dropped before that forecast's own fault.
That forecast then needed only 18 s more. Any binding solve of over about 40 s does the same. An estimate that allows for the workers that each solve had, or the shorter of the last two solves, would have kept the plan. Neither was tried.

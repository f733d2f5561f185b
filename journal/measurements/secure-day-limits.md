# The secure day's limits on several machines

One machine with 32 cores, which other work shares, cannot answer these questions. They were written before the runs.

1. **Is a forecast published within 60 s, with its plan and with no feeder cold, if one of two sites is lost during its solve?** That needs separate machines that lose their network or their power: two sites of 16 cores, and a witness.
2. **What breaks at full size** under a storm of trips and corrections, beside a study, with four hours of look-ahead, and with 1,000 interfaces? That needs four hosts of eight cores.
3. **Do 128 cores cut the slowest forecast to 0.6 of that on 32?** That needs 16 such hosts.
4. **Is every forecast of one whole secure day published as a whole result, and how fast,** on a cluster of 32 cores?

## Method

    python -m testbed.real_day GRID --case case10192_epigrids --feeders 2400 --seed 73519 --as-found --security --reserves --interfaces

A client on another machine calls `run_intervals` and `ClusterDriver` of `benchmarks.real_day`, with 60 minutes of look-ahead, 100 contributions and a deadline of 90 s. Each forecast follows as soon as the last one has settled.
Each figure is one run. The seed was not used in development, except that its evening at f8b97e64 led to [one fix](../bugs/dropped-terms-drain-storage.md) in 808a3c9c.

Each host is a virtual AMD EPYC with eight cores and eight workers, and the replicas, coordinators and gateways share those cores. Traffic passes through a tunnel on them, which is slower than a real network, and a round trip takes at least 2 ms.
Processors can differ in speed by a factor of two. Most hosts waited for their hypervisor (steal time) for 1-26% of their busy time; worse cases are named below.

## One whole day, at 808a3c9c

**No: of 288 forecasts, 286 were published and 282 were whole. The median is 8.7 s, and p99 and the maximum are infinite.** The targets are 5 s and 15 s.

The day ran as **four parts side by side, each on its own 32 cores,** because it takes about 85 minutes in sequence. They begin at 00:00, 07:30, 15:00 and 19:30, after a lead-in of twelve intervals for the first and three for the others, so all 288 are warm.
Each lead-in starts cold, with half-full batteries. So 19:30 had about 700 MWh more than 19:25 had left, which eases the late peak.
Node voltages had a retention of ten minutes, as had the interval and the grace period of the garbage collection.

| Hours | Forecasts | p50, s | Slowest whole one, s | Infinite | Iterations of published ones: p50; maximum |
|---|---|---|---|---|---|
| 00:00-07:30 | 90 | 7.5 | 19.8 | 0 | 13; 47 |
| 07:30-15:00 | 90 | 7.8 | 13.8 | 0 | 13; 53 |
| 15:00-18:00 | 36 | 9.5 | 20.3 | 0 | 20; 94 |
| 18:00-21:00 | 36 | 38.1 | 71.7 | **6** | 33; 93 |
| 21:00-24:00 | 36 | 14.9 | 24.3 | 0 | 37; 90 |
| All | 288 | 8.7 | 71.7 | **6** | |

Of all forecasts, 234 took at most 15 s, and none at most 5 s. The two that follow an unannounced trip took 10.9 s at 10:00 and 10.4 s at 17:00.
The cold ones took 37.2 s at 23:00, 32.3 s at 07:15, 41.2 s at 14:45 and 78.3 s at 19:15, all as whole results; the target is 30 s.
No result has an unpriced excess, or an outage without a power flow. The medians of the phases are 3.1 s for the plan, 2.5 s for the feeders and 1.5 s for the master, and 2.5 s of work follow a publication.

| Infinite | Seconds | Why |
|---|---|---|
| 18:15 | 89.2 | Cut short, without its plan, and with all 100 contributions excluded. Its direct solve had no solution after 368 rounds, of which 218 were at a barrier of 8e-9 |
| 18:20 | | **Missed its deadline.** It had no solution after 251 rounds, most at barriers of 3e-5 to 6e-6, nor after 136 more without the contributions |
| 18:25 | | **Missed its deadline.** Of its first 275 rounds, 87 were at 4e-6 and 54 at 4e-7. It was then restarted without the contributions |
| 18:35 | 86.0 | Cut short, without its plan |
| 18:40, 20:15 | 62.7, 76.8 | Without their plans, for which no time was left |

**The counts, and not the machines, lose 18:15-18:25:** those rounds took 0.11-0.19 s each, against 0.14 s at 18:10. One of that cluster's hosts had a steal time of 72% of its busy time in a sample during 18:25.
The stall depends on the history. The stored tables of 18:05-18:20 were submitted to a cluster that had last solved 14:55, with the stored outputs and device positions. Then 18:15 and 18:20 took 30 and 37 s, and at f8b97e64, from a cold start, 20 and 18 s.

**The peak sheds load,** up to 424 MW at 19:25 and 331 MW at 20:00. In 15 forecasts from 18:30 to 20:20, some of the plan's terms were not applied. Such a result counts as whole.

## Losing a site

**At 808a3c9c every result had its plan and no feeder started cold, but one of five took 70 s. The target of 60 s is missed.**

The sites are 20 ms apart, and the client is with the witness. A lost site's packets are dropped silently; a star marks one that also lost its power. Health was clean within 25 s of each return.

| Commit | Forecast | Lost site | Seconds after the submission | Latency, s | Iterations | Plan |
|---|---|---|---|---|---|---|
| 808a3c9c | 19:35 | None | | 52.5 | 61 | Yes |
| | 19:40 | The leader's* | 20 | **70.2** | 31 | Yes |
| | 19:45 | The other | 10 | 44.0 | 25 | Yes |
| | 19:50 | The other | 10 | 44.9 | 30 | Yes |
| | 19:55 | The leader's | 10 | 56.4 | 18 | Yes |
| | 20:00 | The other | 20 | 42.9 | 30 | Yes |
| f8b97e64 | 18:35, 18:40 | None | | 43.8, 46.7 | 30, 64 | Yes |
| | 18:45 | The leader's | 10 | 51.5 | 26 | Yes |
| | 18:50 | The other | 15 | **80.1** | 229 | Yes |
| | 18:55 | The leader's* | 20 | 59.2 | 58 | **No** |
| | 19:00 | Still that site | | 52.6 | 57 | Yes |
| | 19:05 | The other* | 10 | 43.0 | 36 | Yes |
| | 19:10 | The leader's* | 5 | **67.6** | 28 | Yes |
| | 19:15 | The other | 25 | **75.0** | 38 | Yes |

The successor led 0.7 s after the one loss that was timed, but it starts the case again. At the peak that takes 46-50 s on 16 cores at 808a3c9c, so a loss after more than 10-14 s misses 60 s.

## 128 cores against 32, at 808a3c9c

**In twelve warm forecasts of the peak, the slowest took 0.48 of the time, but that ratio rests on one forecast.** Without it, the ratio is 0.68. The target is 0.6, and so few give no p99.

The 16 hosts of the day's four parts then formed one cluster with relays. It started cold at 19:15, like the last part, whose forecasts are the reference. The two did not run alternately.

| Seconds | 128 cores | 32 cores | Ratio |
|---|---|---|---|
| Cold, 19:15 | 55.9 | 78.3 | 0.71 |
| Median of 19:20-20:15 | 22.8 | 36.2 | 0.63 |
| Slowest, at 20:15 on both | 36.5 | 76.8, without its plan | 0.48 |
| Slowest of the other eleven | 33.8 | 50.0 | 0.68 |
| Mean | 24.5 | 40.8 | 0.60 |
| Of that: feeders; master; plan | 12.5; 7.0; 3.7 | 23.9; 8.7; 5.8 | |

The work is not the same: the published solves had 534 iterations against 425, because the [cold results already differ](../bugs/cold-plan-differs-between-clusters.md).

## Other limits

| Load | Commit | Outcome |
|---|---|---|
| A study of the same table, submitted 3 s before the forecast | 808a3c9c | The forecast of 20:10 took 20.5 s, and the study 36.7 s |
| | f8b97e64, with a contended host | 18:45 took 43.8 s, and its study 86 s. 18:50 was cut short at 85.8 s, and its study took 163 s |
| One of the 30 largest generators and two of the 300 most loaded branches trip before each of two forecasts, and one more branch before its correction | 808a3c9c | **20:15 and its correction missed their deadlines,** with 84 rounds at a barrier of 2e-6 and 58 at 6e-7. 20:20 was cut short at 86.0 s, and its correction took 73.8 s. One host's steal time was 133% of its busy time in a sample |
| | f8b97e64, with a contended host | 18:55 and 19:00 took 75.1 and 69.3 s. Their corrections took 65.6 s, and 85.9 s with a cut |
| Twelve corrections 5 s apart, and a further trip in every second one | 808a3c9c | Nine were superseded. The first took 36.3 s, the seventh was cut short at 49.0 s, and the last took 79.8 s, without its plan. With all elements restored, the next forecast took 51.8 s |
| | f8b97e64 | The same three were published: in 35.9 s, and cut short at 50.6 and 87.3 s |
| Four hours of look-ahead | 808a3c9c | 20:35-20:50 were whole: 61.9 s for the first with that horizon, then 25.4-30.9 s |
| | 16dfb558 | The cold 17:45 took 52.7 s, **without its plan.** The next eight were whole, in 15.0-54.4 s |
| 1,000 interfaces | 808a3c9c | 18:25-18:40, on a new model version of a warm grid, were whole: 26.3 s, then 15.6-17.1 s |
| | 16dfb558 | The cold 17:45 was **cut short at 85.8 s, with 208 unpriced overloads.** The next eight were whole, in 21.5-79.2 s |

The runs of 808a3c9c with a study, trips or a longer horizon used the two sites' hosts, without the delay. Each run began with half-full batteries. The further interfaces enclose random areas of 10-200 buses, and have 87,000 members in all. Their limits are not all feasible, so those cases shed 640-1,010 MW.

**A contended host can cost as much as a dead site.** At f8b97e64, one of four hosts had a steal time of 132-142% of its busy time. The cold 18:30, 18:35 and 18:40 took 86, 65 and 73 s, against 66, 44 and 47 s for the same results on the two sites.
The first two sent 8,148 and 4,529 hedged requests.

`grid add` took 201-244 s, on the eight cores of one gateway's host.

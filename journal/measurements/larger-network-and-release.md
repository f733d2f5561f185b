# A larger network, and the generated grid against 7f6e97a7

Both are of the source of d320f001, on 32 virtual AMD EPYC cores, with seeds that were not used in development.

## The secure day on 19,402 buses

    python -m benchmarks.real_day --secure --feeders 2400 --seed 97004 --case case19402_goc --hours 16.5-17.25

**The target, a p99 of 90 s, is missed: every forecast counts as infinite.** This is one run, which a timeout ended after eight forecasts. Other tests ran only during its start-up.

| Forecast | Latency, s | Iterations | Time for the plan, s | Outcome |
|---|---|---|---|---|
| 16:30, cold | 87.9 | 117 | 1.7 | Published without a plan |
| 16:35 | 85.6 | 120 | 35.9 | The same |
| 16:40 | 90.2 | | | Missed its deadline |
| 16:45 | 49.3 | 149 | 0 | Published without a plan |
| 16:50 | 60.0 | 172 | 0 | The same |
| 16:55 | 33.2 | 73 | 0 | The same |
| 17:00, with a generator's trip | 90.1 | | | Missed its deadline |
| 17:05 | 77.8 | 113 | 35.8 | Published without a plan |

Every result sheds 40-50 MW and is `unresolved`, with three outages without a power flow. So this network is a harder problem than `case10192_epigrids`, not only a larger one:
where the plan got no time, an iteration cost 0.33-0.45 s, but a solve needs five to ten times as many. The causes were not traced.

**A late plan can cost the interval.** It may use 36 s, and a binding solve here takes 33-60 s or more, so the time that is reserved from the last solve's duration can be too short. Whether the two missed forecasts would have been in time without their plans is unknown.

Routes left, none tried: a reserve from the slowest recent solve instead of the last; solving without the plan beside the plan, whose workers are idle anyway; and fewer iterations in a continuing shortage with N-1 rows.

## The generated grid against 7f6e97a7

`main_job --forecasts 7` on a full-scale grid of seed 97005, in three alternating runs on an idle machine. Every forecast was published.

| | 7f6e97a7 | d320f001 | Ratio of the medians |
|---|---|---|---|
| Warm p50, s | 1.95, 1.92, 1.76 | 1.91, 1.89, 1.82 | 0.98 |
| Warm maximum, s | 2.49, 2.50, 2.24 | 2.50, 2.50, 2.45 | 1.00 |
| Cold, s | 5.65, 4.11, 3.58 | 3.63, 3.63, 3.53 | 0.88 |
| Peak PSS, GiB | 8.48, 8.32, 8.32 | 8.75, 8.75, 8.72 | 1.05 |
| The cores' wait for their host, s | 9.7, 25.9, 1.0 | 4.3, 3.2, 1.2 | |

No gain is shown. In the third pair, with equal waits, d320f001 is 3% slower at the median and 9% at the maximum.

# The cost of the correctness fixes

`python -m benchmarks.main_job --forecasts 7` on a generated full-scale grid (seed 9606), on 32 virtual AMD EPYC cores of a shared host.
In each comparison the two commits ran alternately, three times each.

| Each run | 09ab128 | 461c0ff | 09ab128 | 2cdcedf |
|---|---|---|---|---|
| Warm latency: p50, s | 1.78, 2.33, 1.82 | 2.31, 2.46, 1.93 | 1.81, 1.62, 1.61 | 1.67, 1.70, 1.59 |
| Core-seconds per warm solve | 31.0, 32.5, 32.1 | 33.2, 34.0, 32.4 | 32.3, 29.6, 30.1 | 30.4, 31.8, 29.5 |
| Cold latency, s | 5.5, 4.6, 3.9 | 6.5, 4.9, 3.6 | 5.7, 3.4, 3.4 | 5.2, 3.7, 3.3 |
| Published, in all | 24 of 24 | 24 of 24 | 24 of 24 | 24 of 24 |

Iterations were equal. In the first comparison the median run took 3% more CPU time, and the slower runs waited longer for the host's CPUs.
The second, on a quieter host, shows no difference in CPU time or latency. Its one steady change is the time to publish a result and read it:
38, 41 and 35 ms against 32, 32 and 25 ms.

A third comparison includes the [comparison of moves with holding](../bugs/results-dearer-than-documented.md), which only grids with optimized devices pay for.

| Each run | 09ab128 | 99b6d26 |
|---|---|---|
| **`main_job --seeds 9808 --forecasts 5 --idle-seconds 2`:** published, in all | 18 of 18 | 18 of 18 |
| Warm latency: p50, s | 1.78, 1.77, 1.56 | 1.67, 1.72, 1.68 |
| Core-seconds per warm solve | 31.8, 31.1, 29.3 | 30.6, 31.2, 30.0 |
| Core-seconds per interval, idle included | 59, 61, 50 | 66, 94, 67 |
| **`real_day --as-found --feeders 2400 --seed 9501 --hours 18.75-19.5`:** published, in all | 27 of 27 | 27 of 27 |
| Warm latency: p50, s | 3.8, 3.7, 3.5 | 6.1, 6.2, 6.1 |
| Warm latency: maximum, s | 5.5, 5.3, 5.2 | 13.4, 13.5, 12.9 |
| Warm iterations: p50; maximum | 20; 29 | 32; 91 |
| Cold latency, s | 10.3, 9.8, 9.7 | 17.3, 17.5, 16.3 |
| Core-seconds per warm interval | 93, 92, 89 | 156, 157, 149 |

The idle cluster used more CPU time in each run. That figure is extrapolated from 2 s, so its size is uncertain, and its cause was not traced.

The [changelog](../../CHANGELOG.md) gives each fix's own cost. [Batches](../bugs/batch-studies-start-cold.md) now start cold, which this job does not measure.

## With loads confined to one side of their jumps

The same as-found command, after [that fix](../bugs/load-between-sides-of-a-jump.md). All 27 forecasts of each commit were published.

| Each run | 09ab128 | cb489e6 |
|---|---|---|
| Warm latency: p50, s | 3.8, 3.9, 3.9 | 6.9, 7.1, 7.3 |
| Warm latency: maximum, s | 5.6, 5.3, 5.6 | 22.8, 22.9, 23.0 |
| Warm iterations: p50; maximum | 20; 29 | 46; 167 |
| Cold latency, s | 13.1, 10.3, 10.3 | 30.9, 29.1, 30.0 |
| Core-seconds per warm interval | 93, 100, 98 | 169, 175, 182 |

## With a machine lost

`python -m benchmarks.faults --faults machine-lost leader-machine-lost --repeats 2 --seed 28101`, at full scale with 200 readers, in three alternating
runs on an otherwise idle machine with 32 cores. Every run exited with 0.

| Measure | 09ab128 | 00eff3e |
|---|---|---|
| Latency without a fault, s | 1.55-2.07 | 1.71-2.26 |
| Added by a lost machine, s | 0.05-0.31 | 0.03-0.26 |
| Added by the leader's, s | 0.80-1.33 | 0.68-1.47 |
| A read of `latest`, p50, ms | 4.4-5.1 | 10.8-11.4 |

## With the stability check

`python -m benchmarks.main_job --seeds 73519 --forecasts 5 --idle-seconds 6`, in three alternating runs on 32 AMD EPYC cores. All 18 forecasts of each commit were published.

| Each run | 09ab128 | 5dc9ca4 |
|---|---|---|
| Warm latency: p50, s | 1.68, 1.58, 1.61 | 1.88, 1.75, 1.67 |
| Verification: p50, s | 0.31, 0.29, 0.31 | 0.39, 0.39, 0.39 |
| Core-seconds per warm solve | 30.7, 29.1, 29.0 | 33.5, 33.8, 32.2 |
| Core-seconds per interval, idle included | 63, 54, 54 | 93, 74, 75 |

`real_day --as-found --feeders 2400 --seed 9501 --hours 18.75-19.5`, by the same method. All 27 forecasts of each commit were published. The host was busy during the first pair of runs.

| Each run | 09ab128 | e215811 |
|---|---|---|
| Warm latency: p50, s | 6.2, 3.7, 3.7 | 16.4, 13.2, 13.5 |
| Warm latency: maximum, s | 7.7, 6.0, 6.6 | 29.2, 23.7, 23.0 |
| Warm iterations: p50; maximum | 20; 29 | 89; 155 |
| Cold latency, s | 15.3, 11.8, 13.9 | 33.5, 40.0, 31.3 |
| Core-seconds per warm interval | 120, 97, 97 | 333, 302, 299 |

# The cost of the correctness fixes

`python -m benchmarks.main_job --forecasts 7` on a generated full-scale grid (seed 9606), on 32 virtual AMD EPYC cores of a shared host.
In each comparison the two commits ran alternately, three times each. Fixes after 2cdcedf are not included.

| Each run | 09ab128 | 461c0ff | 09ab128 | 2cdcedf |
|---|---|---|---|---|
| Warm latency: p50, s | 1.78, 2.33, 1.82 | 2.31, 2.46, 1.93 | 1.81, 1.62, 1.61 | 1.67, 1.70, 1.59 |
| Core-seconds per warm solve | 31.0, 32.5, 32.1 | 33.2, 34.0, 32.4 | 32.3, 29.6, 30.1 | 30.4, 31.8, 29.5 |
| Cold latency, s | 5.5, 4.6, 3.9 | 6.5, 4.9, 3.6 | 5.7, 3.4, 3.4 | 5.2, 3.7, 3.3 |
| Published, in all | 24 of 24 | 24 of 24 | 24 of 24 | 24 of 24 |

Iterations were equal. In the first comparison the median run took 3% more CPU time, and the slower runs waited longer for the host's CPUs.
The second, on a quieter host, shows no difference in CPU time or latency. Its one steady change is the time to publish a result and read it:
38, 41 and 35 ms against 32, 32 and 25 ms.

The [changelog](../CHANGELOG.md) gives each fix's own cost. [Batches](batch-studies-start-cold.md) now start cold, which this job does not measure.

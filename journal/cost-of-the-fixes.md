# The cost of the correctness fixes

`python -m benchmarks.main_job --forecasts 7` on a generated full-scale grid (seed 9606), on 32 virtual AMD EPYC cores of a shared host.
The two commits ran alternately, three times each. Fixes after 461c0ff are not included.

| Each run | 09ab128 | 461c0ff |
|---|---|---|
| Warm latency: p50, s | 1.78, 2.33, 1.82 | 2.31, 2.46, 1.93 |
| Core-seconds per warm solve | 31.0, 32.5, 32.1 | 33.2, 34.0, 32.4 |
| Cold latency, s | 5.5, 4.6, 3.9 | 6.5, 4.9, 3.6 |
| Published, in all | 24 of 24 | 24 of 24 |

Iterations were equal. The median run takes 3% more CPU time. The latency ranges overlap, and the slower runs waited longer for the host's
CPUs, so these runs neither show nor exclude a rise in latency.

The [changelog](../CHANGELOG.md) gives each fix's own cost. [Batches](batch-studies-start-cold.md) now start cold, which this job does not measure.

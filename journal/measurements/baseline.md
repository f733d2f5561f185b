# The baseline

Commit `2670c7fc3fa6c26b04f806c0dbdf9bcd2c6484ec`: the first measured commit with no scratch code at which
the full-scale grid (12,000 buses, 2,400 feeders) published a cold and then warm results on the cluster.

    python -m benchmarks.main_job --grid FULL_SCALE_GRID --forecasts 5 --idle-seconds 8 --restart

One virtual machine with 32 AMD EPYC cores; 32 workers in 8 failure domains; replication, TLS, verification and fsync on.
**The machine was shared with other jobs,** so the wall times are upper bounds. To compare a later commit, time it
alternately with this one.

| Measure | Value | Target |
|---|---|---|
| Published | 7 of 7 | all |
| Cold latency | 13.3 s, 29 iterations; 16.9 s, 31 iterations just after a restart | 10 s |
| Warm latency | 7.90, 7.98, 6.71, 6.20 s; 18, 21, 19, 19 iterations | p50 3 s |
| CPU per five-minute interval | 145 core-seconds: 98 for the job, and 0.16 cores when idle | 80 |
| Peak memory (PSS, all processes) | 11.2 GiB | 16 GiB |
| `grid add`; until loaded on the workers | 31.5 s; 43.6 s | 60 s |
| Restart to the first result | 22.8 s | 45 s |

Median seconds per phase of a warm case:

| ingest | load | route | feeders | master | verify | assemble | store | publish and read |
|---|---|---|---|---|---|---|---|---|
| 0.22 | 0.12 | 0.03 | 4.44 | 0.68 | 0.76 | 0.14 | 0.04 | 0.06 |

The feeders' computation dominates. Everything around the solve takes 1.37 s against a budget of 0.9 s. The excess is in
`verify`: encoding and checking a feeder takes 4.2 ms of CPU in a process of its own, which would be 0.32 s on 32 free
and evenly loaded cores. A profile shows no single large item (the sparse Newton step is a quarter). Raising malloc's trim
and mmap thresholds gave 3.4 and 5.0 ms against 4.0 and 4.1 ms, which is noise, so they are unchanged.

Two earlier runs did not qualify. Both published the cold case, in 43 and 41 s, and then failed or missed the next warm
ones because the solver took hundreds of iterations. In one of them the release check rejected a real solver error, a
current 1.1e-5 over its limit.

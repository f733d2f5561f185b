# Study grids beside the priority grid

**Problem.** Two study grids that share the workers equally would triple the priority grid's latency; the target is 25%.

Workers run priority requests first, one feeder at a time. That leaves the studies' master problems competing for the
coordinators, so a case without priority also pauses for up to a second per iteration while a priority forecast is
pending. Stopping it altogether was rejected, because forecasts in quick succession would starve it. For the same reason
it stops pausing once half of its deadline has passed.

The figures are from `python -m benchmarks.study_load --workers 8 --repeats 2` at e807be4. That script has since been
merged into `benchmarks.many_users`.

Three grids of 200 feeders, 200 readers, on a machine shared with other jobs:

| Latency, s | Samples | p50 | Maximum |
|---|---|---|---|
| Priority grid alone | 8 | 3.20 | 4.97 |
| Priority grid under load | 8 | 3.36 (+5%) | 8.38 |
| Study grids | 16 | 6.38 | 20.4 |

Not measured: full scale, `--equal-priority`, and each of the two mechanisms alone.

# The speed of `grid add`, exports and `generate` on public data

## Problem

`grid add` took 85-96 s for the real day on 10-12 cores, and exporting every feeder 26 s. The importer had been tuned on
generated feeders, whose lines all matched its fast screening pattern and which have no shapes and few regulators.

## Outcome

`python -m benchmarks.grid_commands` on the real day's 2,400 feeders, on an otherwise idle 32-core AMD EPYC with a default
cluster of two gateways. Three alternating runs of each commit, in seconds:

| Command | cac66ba | 09059e4 |
|---|---|---|
| `grid add` | 37.0, 37.9, 36.7 | 26.7, 23.1, 24.3 |
| Export every feeder | 21.0, 19.5, 20.7 | 12.2, 9.2, 10.0 |

The two changes to the export were not timed separately on the cluster.

## Import

Milliseconds of CPU per feeder in one process, from one run each on a shared machine:

| Model | Screening, before | After | Whole import, before | After |
|---|---:|---:|---:|---:|
| IEEE 123 | 5 | 2 | 63 | 35 |
| European LV | 18 | 17 | 261 | 183 |
| EPRI ckt5 | 206 | 44 | 552 | 277 |
| IEEE 8500 | 110 | 20 | 734 | 552 |
| SMART-DS | 89 | 13 | 258 | 62 |

European LV gained from none of the changes, so its 30% shows how much the machine's load differed between the two runs.

| Finding | Change in b02bb58 |
|---|---|
| SMART-DS names 367 shape files. They were resolved, read, uploaded, written again and parsed (63 ms in the engine), but a snapshot never uses them | They are read only if the model sets `UseActual` or `ControlSignal`. Such a model is screened twice |
| A trailing comment, or `/`, `:` or a bracket in a name, sent most lines of ckt5, IEEE 8500 and SMART-DS through the parser | The pattern accepts them, and `~` lines. A property test compares it with the engine's tokenizer |
| Each regulator's matrix was converted separately at each of four taps: 30% of a small feeder's profile | One conversion per tap for all devices |

The imports of the eight public and nine fixture feeders are the same bytes as before. What remains is mostly the engine:
its commands, and 18 ms to create and free a context.

Caching the screened form of a file across feeders was not built. It would speed up the real day, whose 2,400 feeders
redirect to eight models, but not an operator's grid of distinct ones.

Three processes on the real day's 200 feeders (`python -m benchmarks.grid_import`), four alternating runs on a shared
machine, in core-seconds:

| Phase | cac66ba | With the changes |
|---|---:|---:|
| Pack | 9.5-13.6 | 3.1-5.0 |
| Import | 49-58 | 27-34 |
| Import again, unchanged | 14-18 | 3.9-5.7 |

## Export

One gateway process served every request, and spent 41% of its samples formatting, more than half of that on loads held
near a jump of their model. 09059e4 formats those in bulk (4.5 to 2.4 ms per feeder, with decoding) and gives each gateway a share of
the requests. Each share fails over by itself and then stays, so a hung gateway costs one timeout per thread, not one per feeder.

## `generate --transmission`: not improved

With case78484_epigrids and 20 feeders it took 344 s on a shared machine: 7 s for the optimum, about 170 s for 26 warm
steps of 1% in load, 144 s (725 iterations) for the step that fails, and 20 s for the generator outage.

Solving the load levels in parallel, each from the optimum, was tried and dropped. Those solves took 41-340 iterations,
against 20-82 for all but one step of the chain. They also changed the outcome: of 20 PGLib cases, case1888_rte stopped at 11%
instead of 16%. Larger steps would leave the loads between them unchecked. The time is the solver's iteration count on
warm steps and on a case at the edge of feasibility.

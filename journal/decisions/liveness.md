# Busy is not dead

## The problem

A worker computed on its event loop, so a feeder step over 3 s missed a heartbeat. Its standby then ran the same step and
missed one too, and the solve restarted. Three meshed feeders missed their deadline with 71 `node is unreachable` entries.
At ten times the full size, a leader that encoded 157 MB of setups for 0.5 s was replaced as silent in two of six cases.

## Workers

| Option | Outcome |
|---|---|
| A longer heartbeat timeout | Not built: it delays every real failure, and a longer step defeats it |
| Answer heartbeats from a second thread | Not built: inventories, CPU time queries and the worker's own uploads would still time out |
| **Compute on a second thread** (680aab1) | Chosen. The kernels release the GIL, and there is one hand-over per job, not per feeder |

Only that thread touches solvers: freeing them and passing them to a new leader's attempt are jobs of the highest priority.
The event loop no longer shows a hang by itself, so the worker refuses heartbeats while one item uses no CPU time for 3 s,
or 120 s in all. Below that limit, hedging covers an endless loop.

With one step of each feeder solver padded to 5 s of CPU time, on four feeders and four workers (one run each):

| | Attempts | `node is unreachable` | Latency, s |
|---|---|---|---|
| 2ed56e9 | 5 | 23 | 28.3 |
| 680aab1 | 1 | 0 | 13.5 |

Its cost, by `benchmarks.main_job --buses 3000 --feeders 600 --workers 16 --forecasts 12 --seeds 77` in three alternating
runs: the warm p50 went from 1.16, 1.06 and 1.09 s (cb0fed1) to 1.10, 1.23 and 1.12 s (680aab1), and the core-seconds per
solve from 10.3, 9.7 and 10.4 to 10.5, 11.8 and 10.8.

The meshed feeders no longer test this, because d6cabda made their steps short.

## Leaders

The probes of a machine now include its supervisor, which never computes, and setups are encoded in batches of about 512
feeders between which the event loop runs. The lease is still renewed on the event loop, on purpose: that replaces a
leader whose loop hangs. The run at ten times the size was not repeated.

The opposite fault: a leader that reaches one other host keeps its lease through that host's etcd member. It now resigns
when a majority of storage nodes has missed a heartbeat. Resigning on silence alone would take 0.3 s instead of 3 s, but busy
storage nodes can be silent. Five hosts in network namespaces of one loaded machine, with the leader's host cut off from
three others five times: 2ed56e9 stalled the grid twice, for 21 and 25 s; the longest case after the change took 6.0 s.

## Left

A worker that the leader reaches, but that reaches no majority of the storage nodes, is still given the feeders of which it
has the only current warm start. That stalled a grid for 26 s in one run of 2ed56e9, which published once a second.

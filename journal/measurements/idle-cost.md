# Idle CPU, the first forecast and a lost gateway

One machine with 32 workers and the generated full-scale grid, at a load average of about 40. Each figure is one sample; idle CPU is
20 s, scaled to five minutes.

## Idle CPU

| Core-seconds | etcd | Coordinators | Supervisor | Gateways | Storage | Workers | Total |
|---|---|---|---|---|---|---|---|
| Before (516dbc7) | 12.0 | 5.6 | 2.6 | 1.7 | 1.3 | 1.3 | 24.3 |
| After | 7.6 | 4.9 | 1.4 | 1.1 | 0.6 | 1.2 | 16.9 |

- The supervisor asked each etcd member for its status twice a second. It now checks the log's `stat` at that rate, and asks after a
  change, so its evidence that a disk is current is as recent as before.
- Every gateway and coordinator read all grids, tombstones and marks every 2 s. Those change only with a grid record, so the reads stop
  10 s after the last change, apart from one every 30 s.

The [headline benchmark](headline-measurements.md) shows no gain. It samples only 6 s just after a forecast, before the reads stop.
The two changes were not measured apart. What remains is Raft's heartbeats, lease renewals and the workers' heartbeats. Longer intervals for
those saved 9 core-seconds in a prototype, and were rejected because each delays a failover.

A later sample of 30 s, with 200 feeders and a load average of 30-60, gave 20.9: etcd 9.9, coordinators 4.2, gateways 3.0, the supervisor 1.8,
workers 1.2 and storage nodes 0.8. In profiles of about 50 samples per process, no function below the event loop took more than 11%.
Nothing was changed: an interval takes 48 core-seconds, so removing all idle CPU would still miss the target of 25.

## The first forecast after `grid add`

It waited for the workers to load 2,400 models: 12.2 s through the command line. `grid add` now returns once they have, and the forecast
took 4.8 s. The work is moved, not removed: `grid add` took 49 s instead of 45.

## A client whose gateway's host is lost

A lost host sends no reset, so the client waited for its timeout of 10 s. TCP keepalives need at least 2 s, and `TCP_USER_TIMEOUT` would
also end an upload that a gateway is deliberately slowing. Instead a wait for a case is split into polls of 0.4 s, and the first gateway gets 0.5 s more
to answer. Every later attempt has the whole timeout, so under overload a request is repeated at most once for this reason.

## Three hosts

`python -m benchmarks.idle_cpu`, in core-seconds per five minutes: the median (range) of three alternating runs of 35 s on an otherwise quiet AMD EPYC.

| | etcd | Gateways | Supervisors | Coordinators | Storage | Total |
|---|---|---|---|---|---|---|
| 451211c9 | 18.8 | 10.4 | 7.9 | 6.0 | 3.3 | 46 (46-54) |
| With the changes below | 15.2 | 4.6 | 8.5 | 6.3 | 1.1 | 36 (35-40) |

**The target of 20 is missed.** A trace counted the calls of all three hosts. One etcd request per second costs about one core-second per interval, and one RPC a fifth of that.

| Calls per second | Before | After | Change, or why there is none |
|---|---|---|---|
| Token counters on the storage nodes | 37 | 3 | Every 10 s instead of 0.5 s |
| Tokens in etcd | 12 | 6 | Every second. After a longer gap, a request would wait for three more round trips |
| Comparisons of watches | 13 | 6 | Skipped if another read has shown an unchanged revision. A supervisor makes no other reads |
| Lease renewals | 8 | 8 | Fewer would delay a failover |
| Statuses of etcd members | 3 | 3 | |
| Clocks, pings, heartbeats and the other RPCs | 24 | 24 | |

Raft's heartbeats alone take 5. Reaching 20 would need about four fifths of the remaining etcd requests removed, so a longer lease and tokens that are read only on demand.

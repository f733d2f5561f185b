# The secure day on many machines

One machine with 32 cores cannot answer two questions.

1. **Do 128 cores cut the secure day's p99 to 0.6 of that on 32?** The [earlier attempt](time-breakdown.md#several-machines) had a contended leader, no relays and other initial conditions on each size.
2. **What does the loss of one of two sites, 20 ms apart, cost during a solve at the evening peak?** The target is every forecast within 90 s, and no feeder cold.

## Method

The grid is `testbed.real_day --feeders 2400 --seed 97101 --as-found --security --reserves --interfaces`, with an hour of look-ahead. That seed was not used in development.

| Question | Machines, of eight cores each | Forecasts |
|---|---|---|
| 1 | Three have the replicas, the coordinators and the gateways, and no worker. One cluster has workers on 16 more, with relays, and a second on four of those | From 17:30, for as long as time allows. Both clusters start cold, and solve each forecast in turn |
| 2 | Each site has one machine without workers and two with them. The third of the former is the witness, and has the client | From 18:45. The leader's site and the other one are cut off in turn, during every second forecast |

`benchmarks.time_breakdown.remote` submits the forecasts and prints the tables.

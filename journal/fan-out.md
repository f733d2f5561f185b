# A thousand workers: flat fan-out against relays

**Problem.** The coordinator sends and receives one TLS message per worker and round. The target is 20 s with 1,000 node
processes. All figures are from one 32-core virtual machine that other jobs shared, with 16 failure domains.

    python -m benchmarks.faults --workers 1000 --failure-domains 16 --compare use_relays=true,false --faults machine-lost

| Workload | Flat | Relays |
|---|---|---|
| A round with almost no computation (2,400 small feeders, stand-in solver) | 190-380 ms | 60-120 ms |
| Full scale, warm forecast, one sample each | 15.0 s (24 iterations) | 14.5 s (19 iterations) |
| The same with one domain stopped in mid-solve | not measured | 14.2 s (17 iterations), no cold start |
| Full scale, cold, just after start-up | not measured | 26.1 s |

With 31 workers per core the workers' CPU sets the time, and the two cannot be told apart. The first row is what remains
when workers have cores of their own. **Relays are used wherever a cluster has them,** by default above 64 workers. Their
cost is that a machine replies as one, so a slow worker gets its whole machine hedged.

## What broke at 1,000 workers

| Symptom | Cause | Change |
|---|---|---|
| Leases expired while models loaded | etcd and the coordinator each had the CPU weight of one worker in a thousand | Workers raise their niceness until together they weigh no more than one process per core |
| Storage reads timed out for over 15 s | First blamed on the same starvation, wrongly: 4,800 model reads arrived at once, each hedged to all three replicas | At most 64 workers load at a time |
| The leader lost its lease in the release round of most cases; latency 25-49 s | Withdrawing overlapping requests was quadratic in the worker count | An index by feeder. Alone, this did not cure it |
| The same | The round takes 4 s for everyone, so a fixed 1 s timeout hedged 400-700 requests | The timeout grows with each reply; the release uses the relays; the lease is 4 s. Applied together: no lease lost in 7 cases, and no hedge in a fault-free warm one |

The release round still takes 3.5-5.5 s of the total here, and stores one blob per worker. It was not profiled.

## The batch scheduling policy

With 32 workers on 32 cores, a worker that wakes preempts the coordinator in the middle of sending. With a stand-in solver
that computes for 35 ms, the median round took 63 ms; with `SCHED_BATCH`, 46 ms; pinned to cores, 49 ms; with both, 46 ms.
That is one solve each: two further repeats coincided with other load and ranged over 65-157 ms in no consistent order.
Workers use `SCHED_BATCH` and are not pinned, since pinning under that load caused hundreds of hedges.

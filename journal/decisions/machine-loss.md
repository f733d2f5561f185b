# Losing a machine at the worst time

**Problem.** On one machine a lost leader added 4 s. On separate machines with 1 Gbit/s links, losing the leader's host
soon after another host had returned gave latencies of 23 s and more. The targets are 1 s added by a worker machine and
3 s by the leader's.

**Method.** `benchmarks/machine_loss.py`; `tdopf generate --seed 811`: 12,000 buses, 2,400 feeders, 4.17M nodes; 200
readers; etcd 3.4.16. Each forecast is submitted as soon as the previously lost host is ready again, so that host is still
nearly empty: on four hosts, about two do the work. The reference is the same forecast on a second cluster without faults.
A lost host's processes are stopped, so its kernel still acknowledges packets. The machines are virtual, with a round trip
of 3 ms and tunnels that use their cores. **Their speed drifted by up to 1.6 times between runs:** one reference run went
from 2.6 s to 3.5-5.8 s halfway. Differences below 0.5 s between two rows below mean nothing. All runs precede the solver
of f49a5b1.

## Results

Added seconds: median; worst (trials). Every forecast was published.

| Version | Hosts x cores | Fault-free | Worker machine | Leader's machine |
|---|---|---|---|---|
| 6e10f92, before | 4 x 8 | 2.6 | 3.6; 6.9 (5) | 16.5; 27.5 (5) |
| bec6f17: pause, probes, takeover, preloading | 4 x 8 | 3.0 | 2.3; 4.5 (6) | 3.1; 4.6 (5) |
| eea3263: command logs, three blobs, smaller batches; noisy reference | 4 x 8 | 3.4 | 2.1; 4.2 (7) | 3.3; 5.5 (6) |
| 211de17: gateway loads the index first | 4 x 8 | 3.0 | 2.2; 2.7 (10) | 3.1; 4.4 (10) |
| | 8 x 4 | 3.9 | 1.2; 1.8 (10) | 2.2; 4.2 (10) |
| Gateway parses a table first | 4 x 8 | 3.0 | **1.7; 2.7** (10) | **3.0; 4.3** (10) |
| | 8 x 4 | 3.9 | **1.2; 1.6** (10) | **1.8; 3.1** (10) |

The last two versions are 7d642f9 with those changes of the gateway. Eight hosts have seven replicas by default, and the
copies make the fault-free forecast slower. From the first row to the second, other changes added an initial state to
every case, which is 0.2 s of the fault-free difference. **The worker target is missed, and the leader's is met only at
the median.**

## What was wrong, and what each change gained

The changes of one row were not timed apart. The gains are read from the phases that each one affects.

- **Re-replication saturated the links.** A returning host fetches 1,200 models of 310 kB and their warm starts. Ingest
  took up to 3.3 s instead of 0.2 s. Live workers missed 3 s heartbeats, so one solve restarted twice and started 91 feeders
  cold. Now the gateway tells the coordinators at the first byte, and they pause the workers that are loading and the
  storage nodes. No feeder started cold in the four complete runs. What is already in flight still arrives, so background batches went
  from 16 to 2. A budget gives background work a third of the time, because otherwise continuous forecasts would leave
  warm starts with one copy for ever. A rate limit was not tried: it needs the link's speed, and slows recovery when no
  forecast is running.
- **The lease.** The successor waited for a lease of 2 s, and a shorter one would expire in every stall. Deleting the
  leader's key is safe at any time, because every write is fenced by its epoch, so a suspicion of 0.3 s is enough. In the
  two takeovers that were read from the logs, the new leader followed the suspicion by 0.02 and 0.14 s. The whole domain
  must be silent: a coordinator alone can stall that long. A crash of that process alone still waits for the lease.
- **The new leader's `load` phase** took 1.2-1.4 s, for the name index and the table. With preloading it takes 0.15-0.35 s.
- **The new leader solved everything again.** The master is deterministic, so the survivors can answer from a log. After a
  late loss, `feeders` fell from 1.4 s to 0.7-0.9 s on four hosts, and is 0.55 s on eight, against 1.1 s without a fault.
  Replicating the master's state would save its 0.5 s too, at a cost in every iteration; it was not built.
- **Uploads waited for the last verification.** Three blobs per worker took the fault-free `verify` phase from 0.63 s to
  0.53 s, for three times the fsyncs. I expected 0.4 s after a loss, and saw about 0.1 s: two hosts are bound by CPU there.
- **A gateway's first forecast took 1.3-1.5 s.** I blamed the index, and loading it before listening changed nothing. A
  profile showed no import and no compilation: a parser's first full-scale table takes 0.9 s instead of 0.13 s, apparently
  for first touches of memory. With the last forecast parsed at start, ingest is 0.2-0.6 s in every trial. A gateway that
  was running before the grid was added still pays this once.
- **Two wrong guesses.** I took the 91 cold feeders for a stale inventory, with which the leader could drop a second copy
  too early. The logs showed the missed heartbeats, and 20 seeded simulations did not produce that race. The leader now
  forgets a dropped copy at once all the same. Building the verifier's patterns on standbys in advance would save 0.9 ms
  a feeder, about 0.1 s, for 230 MB, and was left.

## What remains

- **Capacity.** `feeders` and `verify` take 1.5 s on four hosts and 2.7-3.2 s on the two that are left. That alone
  exceeds the worker target, and shrinks only with the solver's CPU time or with more hosts.
- **A loss during verification.** The standbys replay the whole solve for the lost feeders, and a new leader repeats the
  verification and the uploads. Nothing of those is logged.
- **Up to 0.9 s in the publication or the load** of some trials that lost the first etcd member's host. The cause, an
  election or a hedged request, was not traced.

In the 8 x 4 run at 211de17, the objectives differed from the reference by 1e-9 to 8e-8 (three were read) from the 14th
trial on; in the other three complete runs they were bit-identical. The loss before had come at the end of verification.
The probable cause is that the lost host had already finalized its feeders, so they next started from the previous warm
start.

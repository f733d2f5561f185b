# Keeping the standby warm

**Problem.** A standby must answer in mid-iteration from the primary's exact state, about 170 kB per feeder. In every
option the warm start is copied to the standby after each publication. They differ during a solve.

    python -m benchmarks.faults --workers 8 --compare standbys=replay,mirror,checkpoint --faults straggler machine-lost

200 feeders on 8 workers in 8 domains, on a shared machine; variants interleaved; four samples each, two of about 18
iterations and two of about 49. Cells are the lower median and the maximum. This version of the benchmark compared each
sample with fault-free solves of the same table.

| Mode | Fault-free, s | Fault-free, core-s | A 2 s straggler in every iteration adds, s | A lost machine adds, s |
|---|---|---|---|---|
| `replay`: rebuild from the request log on demand | 2.3, 5.2 | 11.9, 26.5 | 2.9, 6.9 | 0.15, 0.47 |
| `mirror`: compute every round twice | 2.8, 5.7 | 18.8, 40.5 | 1.1, 2.1 | 1.2, 3.5 |
| `checkpoint`: copy the iterate every 8 steps | 2.9, 7.9 | 13.3, 32.0 | 2.8, 6.4 | -0.1, 2.1 |

No feeder started cold, and objectives agreed within 5e-9. The comparison was not run at full scale.

**Replay is the default.** It is free when nothing fails, and a late worker's feeders are spread over so many standbys that
each replays about three. Mirroring wins only under constant stragglers, for 55% more CPU. Checkpoints gained nothing
measurable. Mirroring's worse figure for a lost machine was not explained, and may be other load.

Checkpoints had branches in the protocol, the worker and the coordinator. They are now a patch of the nodes,
`benchmarks/alternatives/checkpoint_standbys.py`, in which the coordinator asks for the copies after a round, and the
straggler is `testbed/straggler.py`. The table was measured before that move. Mirroring stays a setting: it is one line.

Replay needs a deterministic solver. A test shows that a straggler in every iteration changes no bit of the result in any
mode. Determinism is still not trusted: a worker finalizes a feeder only if its last reply equals the accepted one.

Standbys build their solvers in advance (0.6 MB each), because building one takes 20-35 ms, as long as a short replay.
Warm starts stay in memory: writing them would add 400 MB per interval to save one cold solve after a total restart.

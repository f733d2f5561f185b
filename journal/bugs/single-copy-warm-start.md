# A new warm start had one copy in a burst of forecasts

**Found by** fault campaigns, and reproduced in simulation. Warm starts are copied after the publication, and that copy paused for the next priority
forecast. A worker that paused in that forecast made the solve start again from older warm starts. If the standby had none, as in a grid's second
forecast, the round waited 3 s for the heartbeat, and the feeders started cold.

**Fix.** When a case is routed during a pause, each standby that has the model fetches the newest warm start at once. Nothing is loaded or dropped.
The upload and the storage of the forecast are over by then, and the rounds need little of the network.

100 feeders and eight workers on four cores of a busy machine; SIGSTOP a third into a forecast that directly follows another:

| Seconds | 7d6e674d | Now |
|---|---|---|
| After a warm forecast (4 runs) | 0.79-1.02, with a restart | 0.62-0.76, without one |
| After the first forecast (3 runs) | 3.8-4.4, with 12-13 cold feeders | 0.70-0.77, with none |
| No fault: the first of two forecasts (median of 10, alternating) | 0.83 | 0.76 |
| No fault: the second | 0.79 | 0.92 |

So the second forecast of a burst pays for the copy, here about 0.13 s, which is twice the noise. At full scale it moves 400 MB, which was not measured.
`coordinator.defer_warm_start_copies` restores the former behaviour.

**Not built:** a copy before the publication. It would also cover a worker that is lost while the copy is made, but every forecast would pay for it.
Such a loss still starts the solve again from older warm starts.

**A wrong guess.** The 3.3 s were attributed to the restart. That costs 0.3 s; the rest was the heartbeat.

**Failed attempts at that loss.** In the simulation, with 24 feeders and a worker killed 0 to 0.4 s after a publication:

| Attempt | Feeders with an older warm start, for a kill within 0.1 s | Cost |
|---|---|---|
| None | 4 | |
| The next case waits until the copy is complete | 4: the only copy is gone before it is read | 0.19 s without a loss, and the whole limit of the wait with one |
| `standby_mode = "mirror"` | 4: a standby follows the rounds, but does not finalize | Twice the rounds' work |

No feeder started cold. A standby could recompute the warm start from the published attempt's request log, which would have to outlive its case; that was not built.
`test_worker_that_is_lost_just_after_a_publication_takes_no_warm_start_with_it` in `tests/cluster/coordinator/test_simulation.py` is an expected failure.

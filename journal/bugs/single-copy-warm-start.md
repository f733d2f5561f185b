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

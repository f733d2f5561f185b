# Cluster time forgot what a majority had established

**Found by** an independent test of clients' histories, and by earlier audits.

| Symptom | Cause | Fix |
|---|---|---|
| Just after a partition, a batch past its deadline was `running` again | Without a majority of readings, the lower bound fell to minus infinity | The lower bound advances with the monotonic clock, and decreases only if a majority contradicts it |
| A case that ended while no majority agreed outlived its retention period | Its upper bound was the later clock, or infinite | None. A closer bound from the last agreed time [lost data](paused-machine-shortens-retention.md), and was undone |
| After the remaining supervisors restarted without agreement, timestamps followed the later clock | The agreed time was only in memory | Each supervisor stores its offset from the monotonic clock in `clock-state`, valid until the machine reboots |

If every remaining machine reboots in that state, no evidence is left: the two clocks' readings are the same whichever of
them is wrong.

**Tests.** `tests/cluster/runtime/test_clock.py` and `test_clock_faults.py`.

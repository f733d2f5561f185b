# A forecast's deadline started again after its gateway stalled

**Found by** an independent test that recorded clients' requests under faults.

**Symptom.** A gateway was paused for 30 s between validating a forecast and queueing it. The case was published after 31 s,
with a deadline of 10 s.

**Cause.** A process limits the age of a case that it sees for the first time to the time since its previous read of the grid, so
that wrong clocks cannot end it. That omits any delay between `accepted_at` and the commit.

**Fix.** Setting `accepted_at` just before each commit is not enough, since the network can delay the commit too. The record
therefore also holds `received_before`, the upper bound of cluster time at the arrival, and the deadline is no later than that
bound implies. Comparing `received_at` itself was rejected: it is an estimate, which one host's wrong clock can set while no
majority agrees.

**Cost.** If a majority of clocks jumps ahead between a forecast's arrival and a process's first sight of it, that case ends early.

**Tests.** `test_deadline_counts_the_delay_of_the_commit` in `tests/cluster/catalog/test_catalog.py`, and `test_deadlines.py`.

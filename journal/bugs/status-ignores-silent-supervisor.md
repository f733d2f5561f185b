# `cluster status` was ready beside a paused supervisor

**Found by** an independent test of the operator's commands.

**Symptom.** `ready` was true, although no node of that host would have been restarted.

**Cause.** Only the nodes' own answers counted.

**Fix.** Each node's supervisor must answer too.

**Cost.** None.

**Test.** `tests/service/test_supervisor_health.py`.

**Another lead of that test** needed no change of code. A backup of a cluster without grids exits with 0, and stores its revocations.
`docs/backup.md` removes an old directory only once a run has listed every grid.

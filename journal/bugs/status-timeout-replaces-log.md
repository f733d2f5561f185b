# One timeout made a restarted host give up its etcd log

**Found by** an independent test of the cluster with slow name lookups.

**Symptom.** With lookups of 2 s, a restarted host moved its intact log to `replaced/`. Its empty member could not join until lookups were fast again. Nothing was lost.

**Cause.** A rejoin asks the peers for their status, for 2 s. Without any answer, it compared nothing, and took that for a log that no member confirms.

**Fix.** The rejoin fails, and the gate repeats it.

**Open.** A member that really is empty cannot join while lookups take 2 s, because etcd's own connection times out.

**Test.** `tests/cluster/etcd/test_rejoin_without_statuses.py`.

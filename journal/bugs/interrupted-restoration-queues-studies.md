# An interrupted restoration left studies in the queue

**Found by** reading the code during an independent test of the operator's commands.

**Symptom.** The queue had entries of a grid that did not exist, for which supervisors start study coordinators.

**Cause.** The entries were written with the other keys, before the transaction that creates the grids.

**Fix.** They are part of that transaction. etcd limits it to 4,096 operations, so entries beyond about 4,000, which takes four
grids with full queues, are still written just before it. A study coordinator deletes such an entry once neither its grid
nor a restoration exists.

**Tests.** `test_interrupted_restoration_queues_no_study` and the next one in `tests/cluster/backup/test_damaged_backup.py`.

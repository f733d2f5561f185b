# A stopped one-machine cluster accepted a new peer port for every etcd member

**Found by** an independent test of the operator's commands.

**Symptom.** Three runs of `cluster apply` succeeded, and etcd then had no quorum.

**Cause.** A member changes its identity only while the others serve, and nothing checked that on a stopped cluster.

**Fix.** `apply` refuses that change there. `cluster up` applies the same edit, and waits until the member has joined.

**Cost.** None.

**Test.** `tests/cluster/supervisor/test_offline_moves.py`.

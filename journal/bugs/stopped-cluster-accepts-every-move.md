# A stopped one-machine cluster accepted a new peer port for every etcd member

**Found by** an independent test of the operator's commands.

**Symptom.** Three runs of `cluster apply` succeeded, and etcd then had no quorum.

**Cause.** A member changes its identity only while the others serve, and nothing checked that on a stopped cluster.

**Fix.** `apply` refuses that change there. `cluster up` applies the same edit, and waits until the member has joined.
A second independent test showed that it did not: a recovery started the member with its former peer URL. `cluster up` now restarts such a member.

The first test's script ignores the refusals, so all three edits accumulate in `cluster.toml`. `cluster up` then rightly refuses the file, and the script
takes the stopped cluster for the bug. The message now says which edits to undo.

**Cost.** None.

**Test.** `tests/cluster/supervisor/test_offline_moves.py`.

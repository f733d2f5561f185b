# `restore` wrote to a storage group that rebuilt hosts did not know

**Found by** an independent test of the operator's commands.

**Symptom.** The replica hosts were rebuilt from a `cluster.toml` from before `add-storage-group`. `restore` succeeded, and the node voltages gave 503.

**Cause.** A command used the highest revision, while a supervisor asks only the hosts of its own.

**Fix.** `resume` and `restore` first send their revision to the hosts. They refuse if it moves a replica and those hosts would not fetch it
themselves, because the replica may hold data by then. Other commands send nothing, so `status` changes nothing.

**Cost.** Both commands take up to 4 s longer while a host does not answer.

**Test.** `tests/cluster/backup/test_outdated_rebuild.py`.

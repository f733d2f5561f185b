# Consecutive moves stopped every storage node that had the data

**Found by** an independent test of the operator's commands.

**Symptom.** Three `move-node` commands in a row left three empty, `ready` storage nodes, and 6 of 6 results gave 503.

**Cause.** A move was checked against the previous configuration, and never against the state of the replicas.

**Fix.** Before the vote on any change that moves a replica, `replica_moves.py` waits until the others are a ready majority, and
the new host runs. Readiness alone is not enough: a blob that two of three nodes acknowledged would be left on one. So the
command compares the moved node's blobs with theirs, and has them copy what they lack. A write that is acknowledged between
that comparison and the move is left to anti-entropy.

A node that was moved back reused its old directory, and was `ready` after hearing from one peer. The supervisor now removes
the marks of a node that has left its host, so that it catches up as from an empty disk.

**Cost.** A healthy replica of three cannot be moved while another is down.

**Tests.** `tests/cluster/supervisor/test_replica_moves.py`.

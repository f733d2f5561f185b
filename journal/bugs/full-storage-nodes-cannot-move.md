# No node of a full storage group could move

**Found by** an independent test of the fixes to the configuration.

**Symptom.** With all three disks full, each `move-node` to a host with free space was refused: "1 of its blobs are on fewer than 2
other replicas".

**Cause.** Disks fill at slightly different moments, so each node has a few blobs that some peer refused. A move requires a
majority of the peers to hold every blob, and their repair does not use the reserve.

**Fix.** The move asks the peers to copy those blobs into at most half of their reserve, as a replica that is catching up may.
Exempting the blobs that only the moving node holds was rejected: the same happens to acknowledged blobs that two nodes hold.

**Cost.** A peer that lacks more than half a reserve must move first, which the refusal says.

**Test.** `test_full_replicas_use_their_reserve_for_the_blobs_of_a_moving_node` in `tests/cluster/supervisor/test_replica_moves.py`.

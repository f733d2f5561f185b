# A standby on another processor could answer from another state

**Found by** a review of the documented limits; the build digest covers neither NumPy, Numba nor the processor. In a simulation whose workers
each round differently, the master used a standby's replies in the middle of its primary's sequence, under the right tag.

**Cause.** Only finalization compared a worker's state with the reply that the master had accepted, and only for the last round.

**Fix.** Every request has a checksum of each feeder's accepted reply in the previous round, and a worker whose own reply differs refuses.
The round then waits for the primary, or the solve starts again if that is lost. Later attempts of that case send no hedge, since a standby's
reply to the first round would make the primary's state useless again.

Adding the libraries and the processor to the build digest was rejected: a coordinator would use only the hosts that are like its own,
and no list of causes is complete.

**Cost.** Eight bytes per feeder and round. Hosts that compute other bits cannot hedge for each other; [a straggler among them](straggler-among-unequal-replicas.md)
restarts the solve.

**Test.** `test_master_never_mixes_the_replies_of_replicas_that_compute_other_bits`.

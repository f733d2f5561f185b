# A leader that reached only its own host's workers kept its grid

**Found by** an independent fault campaign: with the other hosts' worker ports blocked, the leader started half of the feeders cold,
although the other coordinator reached every worker.

**Cause.** A leader resigned only if no worker answered, and each coordinator's host has workers.

**Fix.** Coordinators report how many workers they can use. Between cases, a leader yields to one that reaches over twice as many. A smaller
difference is ignored, because a report can be seconds old, and the ordinary loss of a host would then change the leader.

**Test.** `test_coordinator_that_reaches_few_workers_yields_to_one_that_reaches_them`.

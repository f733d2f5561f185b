# A worker that reached no storage node stalled its grid

**Found by** a fault campaign, as a stall of 26 s, and reproduced in simulation.

**Cause.** A storage error did not count against a worker. If it had the only copy of a warm start, every retry and every new leader routed
those feeders to it again, and each waited for two storage timeouts.

**Fix.** After a storage error a worker reports `lacks_storage` in its heartbeat, until its own probe finds a writable majority. Attempts route
around it, from older warm starts if necessary, unless every worker reports the same. The failed request is not repeated. Health names the worker.
Demotion was rejected: after an outage of the storage nodes it would leave healthy workers empty.

**Cost.** The first case still waits for one storage timeout of 10 s if packets are dropped.

**Test.** `test_worker_without_storage_is_avoided_although_it_has_the_only_new_warm_starts`.

# Replaced storage nodes acknowledged a write

**Found by** an independent test of the fixes to the configuration.

**Symptom.** Two hosts were partitioned and replaced, one after the other. When they reconnected, a gateway on one of them accepted
a forecast whose table only their two storage nodes held. Both stopped on fetching the configuration, and the table was lost.

**Cause.** A writer counted a majority of the replicas in its own configuration, however outdated.

**Fix.** With each write, retention and call for the marks, the caller asks each replica for its own view of the group, and counts
only the nodes of the newest view. Replicas move one at a time, and a successor is ready only once its peers list it. So every
majority of an outdated configuration includes a node that knows a later one; here the second replaced node knew of the first move.
A writer that is one revision behind still succeeds on the replicas that have not moved.

A condition on the configuration's revision in etcd was rejected. It would not cover a blob that a worker writes and a coordinator
commits, or a process that adopts a revision between its write and its commit.

**Cost.** One more small request to each replica, sent right behind the write; after an upload in parts, one more round trip. Nodes of
directory version 3 neither send nor check a view. A move with `--accept-data-loss` does not wait for the peers, so its hosts
must stay off.

**Tests.** `tests/cluster/storage/test_retired_replicas.py`.

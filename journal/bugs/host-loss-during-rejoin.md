# A rejoin gave up the member's log and vote

**Found by** an independent test of the storage nodes, and by reading the code.

**Symptoms.** A host was lost while another restarted, and no command could resume the two that were left. After two
interrupted rejoins, a forecast was published on two of five members. A write that a just promoted member had
acknowledged was ignored by a recovery.

**Cause.** A member without evidence removed itself, emptied its directory and returned as a learner. Until its promotion
the cluster had fewer voters than the recovery and the guarantees assumed, and the member's log did not count.

**Fix.** The write that took the membership lock already made the member's past irrelevant, so the rest was unnecessary.
After that barrier the member starts under its own identity, on its own log if a peer confirms its committed entries, and
otherwise on an empty directory. Only a move changes the membership, and no learner is created.

| Option | Outcome |
|---|---|
| Keep the rejoin, and add `--force-new-cluster` for a single log | Rejected: it drops acknowledged entries beyond the recorded commit index, and serves from one disk |
| Resume without comparing logs | Rejected: after a recovery that lost writes, Raft takes a diverged log for a matching one |
| Compare only the last entry | Tried: a killed leader's uncommitted entry cost it an intact directory. The log's commit index lags, so the database's applied index is read too |
| Update a moved member's address and keep its identity | Rejected: the old host may return, and two processes would share one vote |
| Add a moved member before removing its predecessor | Rejected: with the predecessor dead, the larger quorum needs the member that has not started |

**Costs.** The supervisors parse the newest log file at each restart. The first host of a rolling upgrade still starts
empty, because its peers cannot confirm its log. An unrecognized old
disk makes etcd exit twice before it is replaced. A moved member waits while another's move is unfinished. Between a
move's two entries one vote is missing, so the loss of another of three hosts at that instant needs that host's address.

**Tests.** `tests/cluster/etcd/test_etcd_rejoin.py`; `test_etcd_moves.py` for the lock, which no longer has a lease that
a rejoin could outlive. The simulation now lets a member vote before it has caught up, and finds a loss without the barrier.

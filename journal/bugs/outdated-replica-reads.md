# A cut-off gateway served deleted, replaced and expired results

The fault audits saw a deleted grid's results, and files up to 54 s past their retention period. A review of the documents
found that a bare forecast time could give a revision that a correction had replaced. Without an etcd quorum, a gateway took
a final record from any one replica, and treated the absence of contrary evidence as proof that it was current.

Now the newest reachable replica's record is used only after a majority of every storage group, or else etcd itself, confirms it:

| Question | Evidence |
|---|---|
| Is the grid deleted? | The incarnation in its mark |
| Is a bare time corrected? | The replica has a later publication, or has reached the mark and has no pending revision. No gateway shows a correction before its mark is stored |
| Has a retention period changed? | A counter that the change stores before it returns. Without a majority of any group, the change takes effect but answers 503 |
| Has the period ended? | Cluster time and its lower bound must agree |

Otherwise the answer is 503. The cost: one surviving host of three no longer serves saved results; two do.

Tests: `tests/cluster/catalog/test_replica_fallback.py`, and the last of `tests/service/test_host_faults.py`.

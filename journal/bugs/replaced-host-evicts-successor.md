# A replaced host removed its successor from etcd

**Found by** an independent test of the operator's procedures.

**Symptoms.** A host that had been replaced during a partition returned, while another of the three was down. The cluster
lost its quorum, and no command resumed it.

**Cause.** A rejoin removed any member of its own name, on the word of its host's configuration. A recovery would also
have let the old member stand in for its successor.

**Fix.** Each member records its configuration revision in etcd, and a host with a lower one changes no membership. A
member that serves is never removed. A survey counts a host whose configuration has other etcd addresses as absent.

**Cost.** A moved member waits until its old host has stopped the predecessor, or is unreachable.

**Tests.** `tests/cluster/etcd/test_etcd_moves.py`.

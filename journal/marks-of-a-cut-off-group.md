# A group that was cut off can miss a loss of etcd data

**Found by** reading the code; reproduced at the storage nodes. It is open.

**Trigger.** Three faults: one of two groups is cut off during a publication, etcd loses that publication, and the other
group becomes unreachable before the first has merged its marks, which takes up to 10 s. A process that starts then serves
the older `latest`.

**Why it stays.** That process sees exactly what it would see if only the other group had failed, and publication must
continue then. Requiring more than half of all storage nodes for the marks would close it, and would make the loss of either
of two groups stop every grid. With three or more groups, a read that gets such a majority has the mark.

**Test.** `tests/cluster/storage/test_missed_marks.py`, which is expected to fail.

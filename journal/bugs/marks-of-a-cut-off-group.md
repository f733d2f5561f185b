# A group that was cut off could miss a loss of etcd data

**Found by** reading the code; reproduced at the storage nodes.

**Symptom.** One of two groups is cut off during a publication, etcd loses that publication, and the other
group becomes unreachable before the first has merged its marks, which takes up to 10 s. A process that started then served
the older `latest`.

**Cause.** Marks are written to and read from a majority of any one group, so that the loss of a group stops no grid.

**Fix.** Marks matter only after a loss, so the groups need to agree only then. Before `cluster resume --accept-data-loss` starts a surviving log, it
merges the marks of all reachable nodes, and stores them on a majority of every group. Without such a majority it refuses.

**Cost.** With several groups, that command waits up to 30 s for them. The nodes of a group that is lost for good must be moved first.

**Limit.** A loss that nobody declares, as after [two disk images](old-disk-images-and-late-host.md), has no such step. A reader then sees exactly what it would
see if only the other group had failed, and must serve in that case. So no rule closes this and survives the loss of either of two groups.

**Tests.** `tests/cluster/storage/test_marks_before_resume.py`. The limit is the expected failure in `test_missed_marks.py`.

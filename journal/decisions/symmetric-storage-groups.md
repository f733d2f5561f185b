# Giving every storage group the same role

**Problem.** Only node voltages went to [added groups](storage-groups.md). The first group held all other blobs and the marks, so
publication stopped when it lost its majority or filled up, and capacity stopped growing at about five groups.

**Decision** (78b42da). Any group takes any blob, through one writer and one reader. Only the chosen options were built.

## Blobs

| Option for the blobs that are not node voltages | Outcome |
|---|---|
| One group, like node voltages | Rejected. The one survivor of a group may lack the latest result, and losing a whole group would lose a part of every model |
| Every group | Rejected: capacity would still stop growing |
| Two groups, and wait for both | Rejected: it doubles the coordinator's upload on the critical path |
| **Two groups, the second in the background** | Chosen. The next case lacks a blob only if its writer and all of its holders fail before the mirror arrives |

The leader repairs the mirrors of what the next case needs, which covers data from before a group existed. Older results
are not mirrored later: that would copy a year's tables after each new group, and they already have the promised majority.

A reader that knows one group used to conclude from three misses that a blob was lost. A manifest can now be in a group
that the reader's configuration lacks, and a collection would then delete the node voltages that it names. Every miss is
therefore confirmed by a lookup, whose replies count the groups.

## Marks

With two groups, no quorum rule lets either one serve alone and also makes every read meet every write.

| Option | Outcome |
|---|---|
| A majority of all storage nodes | Exact, but without one of two groups no restarted gateway, new study coordinator or import could work |
| A majority of any group | A group that was down during a publication would later confirm a rolled-back etcd |
| **The first if it answers within 0.5 s, else the second; a node that starts must first hear from a majority of all nodes, or from one that has** | Chosen |

The price is that one of two groups cannot start alone after all storage nodes have stopped. The remaining gap needs three
faults: a group is paused or cut off during a publication, etcd loses that publication, and then only that group is reachable.

## Measurements

Full scale on a quiet 32-core machine, alternating with the parent commit. Each run solved seven warm forecasts, added two
groups, and solved seven more. `benchmarks.main_job --storage-groups 3` is the nearest command. Medians of each run, in seconds:

| | f013eb3 | 78b42da |
|---|---|---|
| Latency, one group | 1.71, 1.77, 1.68 | 1.64, 1.64, 1.59 |
| Latency, three groups | 2.65 (a busy host), 1.66, 1.62 | 1.77, 1.72, 1.65 |
| Its `store`, publication and first read | 0.111, 0.076, 0.073 | 0.126, 0.102, 0.093 |
| Growth of each group in the third run, MiB | 130, 185, 188 | 219, 218, 204 |

The mirror shares the coordinator's event loop with the commit, which probably explains the 20-25 ms. Delaying it would widen
the window without a mirror, so it was left. In the first two runs, the model's 0.8 GB were still being mirrored.

A two-feeder grid with ramp limits ran continuous forecasts, studies, reads and collections on two and on three groups. Two or
all three nodes of the first and second group were paused, or stopped, in turn. No call of the client failed, and all 520 results read back.
The slowest forecast took 2.4 s after a pause and 0.5 s after a stop; the slowest study took 5.0 s.

Three hosts were upgraded in turn from 2ed56e9, given a second group, and then lost the first group's majority. Every
forecast was published within 0.8 s. None of these runs had real power losses or separate machines.

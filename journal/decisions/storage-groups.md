# Sharding results over storage groups

**Problem.** Every storage node held every blob. At ten times the size a case writes 550 MB of node voltages to each, so
one machine's network bounded the verify phase, and more machines added no capacity.

**Decision** (d708f6e). Node voltages go to added replica groups, and each worker keeps to one of them.

`benchmarks.storage_bursts` ran on four-core virtual machines: 16 for the writers, and one per storage node. Variants
alternated. Their traffic uses the machines' cores, and processors differ by up to a factor of two. Seconds until the last
writer has its majority:

| Variant | 256 writers of 2.2 MB | 960 writers of 60 kB: first bursts | The six later bursts |
|---|---|---|---|
| 2ed56e9 | 3.99, 2.56, 2.55 | 6.28, 5.57, 5.24 | 1.19-5.39 |
| [Segments](segment-files.md), primary group only | 3.84, 2.05, 2.08 | 1.77, 0.39, 0.26 | 0.27-0.43 |
| Two added groups, striped | 1.94, 1.22, 1.13 | | |
| **Four added groups, striped** | 0.97, 0.82, 1.13 | 0.14, 0.11, 0.11 | 0.10-0.15 |
| Four added groups, one per case | 3.89, 3.68, 4.14 | 0.48, 0.43, 0.30 | 0.33-0.44 |

These are uploads alone. No whole solve was timed with groups.

## Striping against one group per case

Striping is four times as fast with four groups. Its price is that losing every node of one group costs a part of every
result's node voltages, instead of all of them for a quarter of the results. The expected loss in bytes is the same, a single
surviving node serves reads, and setpoints are in the primary group. Latency is the main job, so striping is the default.
`storage.use_one_group_per_case` selects the other.

The stripe is the worker. Hashing digests to groups would connect every worker to every node, and would let a group
without a majority delay all workers.

## Finding a blob

| Option | Why not |
|---|---|
| The group in `BlobRef` | Its equality decides idempotent submission and the integrity of backups |
| The group in the case record or the manifest | A restoration into other groups would have to rewrite content-addressed manifests and archive pages |
| **Ask every node** | Chosen. It costs one call per storage node for each read of node voltages, answered from memory. No stored record changes, and a write can move to another group without telling anyone |

A reader with an outdated configuration could take a blob in an unknown group for lost, so each reply has the node's count
of groups.

On one busy machine with 0, 4 and 16 added groups, a read of 20 kB took a median of 1.2, 2.6 and 4.9 ms, and a whole result's
960 blobs 0.24, 0.30 and 0.27 s. With hundreds of storage nodes, a gateway should cache locations; it does not.

## What stayed in the primary group

[A later decision](symmetric-storage-groups.md) removed this distinction.

Everything that the next case reads: models, forecasts, the last result's tables and the marks. An added group can
therefore fail without stopping a publication. The primary group cannot, but it shares its hosts with etcd, whose majority
is needed anyway. It takes no node voltages while an added group does, because it has the other 16% of the bytes and a
full primary group stops the service. Capacity therefore grows until about five added groups; beyond that, the primary
group's disks are the limit.

## The first solve's handshakes

The first burst of 2ed56e9 took 5.2-6.3 s against 1.2 s for a warm one, because it opened 2,880 TLS connections. A worker
now connects when it starts, and probes its group every 30-60 s. The probe also finds a failed group before a write does.
The first sample of 1.77 s was not investigated.

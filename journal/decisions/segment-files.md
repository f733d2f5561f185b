# Segment files with group commit

**Problem.** With 960 workers, a worker computed for 10 ms and waited 1.1 s for its write. A blob was a file, which cost two
fsyncs and a switch to one of 48 threads. A profile put 42% of a storage node's CPU in futex calls and 12% in fsync.

**Decision** (79da9ca). One thread appends whatever has arrived to a segment, and fsyncs once.

| | File per blob (2ed56e9) | Segments |
|---|---|---|
| 960 writers of 60 kB, third burst, s | 3.50, 1.67, 1.19 | 0.31, 0.29, 0.28 |
| CPU of one node for 10,000 blobs of 60 kB, s | 26.3, 22.6, 23.9 | 5.6, 4.5, 5.4 |
| Refill of an empty node with them, s | 31.5, 24.6, 33.7 | 4.9, 6.5, 5.2 |

The first row is `benchmarks.storage_bursts` on [separate machines](storage-groups.md). The old code had not cleared the
backlog of its first burst in the first two runs, so 1.19 s is the fair figure. The other rows are from one busy machine.
The refill also went from 4 to 64 concurrent copies, whose own share was not measured. The same three machines took 563 MB
in 2.05 s, so the 58 MB of a burst need 0.21 s: transfer is now most of the time.

## Options

None of the rejected options was built.

| Question | Chosen | Rejected |
|---|---|---|
| Where is the index? | Packed byte arrays in memory: 122 bytes and 6 µs at start-up per blob, measured with a million | SQLite has constant memory, but is a second thing that can be corrupt or disagree with the segments |
| What protects a header? | The digest, which covers the size and the data | A header checksum, because a user's table can contain a valid header that would skip real records |
| How is a deletion stored? | The segment's index file is rewritten without it | Deletion records must outlive every older copy. A lost index only brings back garbage |
| Who orders writes, deletions and compaction? | One lock, which compaction holds for 4 MB at a time | Compare-and-swap on the index, where an old copy could land after a newer one |
| What follows a failed fsync? | A new segment | A retry, which Linux reports as successful without writing the pages |
| How do old files migrate? | They form a pseudo-segment that compaction empties | A conversion at start-up would keep a replica down for hours |

Padding each commit to 4 KiB keeps a torn write out of acknowledged records. Recovery fsyncs a segment and drops its cached
pages before scanning it. Otherwise a node could confirm a repeated write from bytes that only the page cache holds.

## Tests

`test_crash_simulation.py` builds the images that a power loss could leave before fsyncs, renames and deletions, with torn
sectors, failed fsyncs and killed processes. 300 seeds pass. Each of seven mutations fails it: omitting any of four fsyncs,
the padding, the check of the data, or the dropping of the cache. The last needed eleven seeds, so it also has its own test.

`benchmarks.storage_durability` ran on virtual machines whose power losses dropped all unsynced writes. Each node was a group
of its own, so that repair could hide nothing, and every acknowledged blob was read back.

| Run | Power losses | Acknowledged blobs | Lost |
|---|---|---|---|
| Five nodes, saturated with writes | 30 | 441,161 | 0 |
| Control: one node without the commit's fsync | 6 | 97,363 | 90,321 |
| Six nodes, one with a full disk, and 130,202 deletions with compaction | 24 | 182,619 | 0 |

The first run completed only five sweeps. Each deletion took the write lock, and so could wait for a commit; a sweep now takes
it once per bucket (c17e45c).

`benchmarks.history` then recorded 26,108 requests to a nine-host cluster with two added groups, while power was cut to a
majority of each added group in turn, to one primary host, and to all hosts. 373 cases were published, and only the last
fault stopped publication for more than 5 s (11.7 s). The checker found no violation in what clients saw. The audit logs
were not collected, so the tags of rounds were not checked.

## A node's behaviour at 12b0ed2e

| Event | Effect |
|---|---|
| The node starts | It loads the index files, which takes 120 MB of memory per million blobs, and scans each segment that has no valid one |
| A record is torn or damaged | Only that record is lost. A read, the scrub or the comparison with the group's other nodes has it copied again |
| A write or an fsync fails | No blob of that commit is acknowledged, and the segment is never appended to again |
| [Garbage collection](../../docs/reference/operations.md#garbage-collection) has deleted a fifth of a segment | *Compaction* copies the other records and deletes the file. Until then, the node reports the space as `garbage_bytes` |
| The disk is full | Compaction frees any segment with garbage, using the reserve of `storage.min_free_bytes`. Keep that above 200 MiB. Garbage collection may write into all of it, and a starting node copies the blobs that it lacks into half of it |

Repair, scrubbing and compaction pause during a priority forecast. A node that is still copying its group's blobs pauses for at
most 30 s of each minute.

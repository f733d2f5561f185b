# Bounding the case records in etcd

## Problem

Case records were never deleted. At 1.9 million, etcd needed over 15 s to start, and recovery killed it for ever. At about
1 kB each, ten million would exceed etcd's quota of 8 GiB, and 200 grids write that many in half a year.

## Options

| Option | Outcome |
|---|---|
| Only let members start slowly | Built too (d5d9ab6), since a disk can be slow. Alone it leaves the quota, and every rejoin copies the whole database |
| Delete old records | Rejected: results are kept for ever by default, and the record is the only way to them |
| A database of records on each storage node | Rejected: a second replicated structure with its own repair |
| Pages of records as blobs, under one index per grid | Chosen (1bc6768): blobs already have majority writes, checksums and repair |

The archive continues etcd's key order, so lookups and lists merge the two. A submission costs one more batched read per
lookup of its case, for the archive's root.

The hazard is two collections at once: one could move records from etcd while the other is listing them, and the second
would take their blobs for garbage. Every write of a collection therefore changes the archive's root, and a collection
that finds another's root deletes nothing.

## Results

`python -m benchmarks.etcd_recovery cases`: two million expired records of one grid, etcd 3.5.30, once, on one shared
32-core machine at a load of about 20. Each restart includes one member's rejoin.

| | Records in etcd | Archived |
|---|---|---|
| Keys of the catalog | 2,000,000 | 303 |
| All processes killed, until every node serves | 24.8 s | 9.7 s |
| etcd's file | 2.8 GB | 2.9 GB |
| Reading a random case: median; maximum | | 33 ms; 116 ms |

The first collection took 543 s. etcd reuses the freed space but does not shrink its file, which a rejoin copies whole.
With 200,000 records archived in two collections, the file had 178 MB, a restart without a rejoin took 2.0 s, and the
archive took 220 bytes a record. Ten million records were not loaded.

## Remaining limit

A collection reads every page that has an unexpired case, and the manifest of every result that has node voltages, and
holds all live digests in memory. That grows with the results that are kept, as it did before.

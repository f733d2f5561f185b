# Garbage collection

## The problem

Five faults of 2ed56e9, each reproduced, and fixed by 708e147:

| Fault | Evidence |
|---|---|
| One wrong bit in one etcd member deleted a result from every replica | No copy was left after 8 s |
| Repair copied collected blobs back from a node that had restarted | 148, 148, 148 blobs; then 15, 15, 148; then 148, 148, 148 |
| A collection blocked the leader's event loop beyond its 2 s lease | 10 s and 2.3 GiB for a year of digests |
| One lost manifest stopped collection for every grid, with only a log line | Backup had its own walk, which tolerated that |
| Deleting the only grid freed nothing | Only a grid's leader collected |

## Decisions

Only the chosen options were built; the others were rejected by reasoning.

**Every read is a majority's.** The union of all members' live digests would protect the deletion, but not the step before
it: a collection also commits expiry and rewrites records into the archive, so a wrong retention period or digest would become
permanent. etcd's own corruption check is periodic, and leaves a window. `MajorityEtcdClient` repeats each read on every
member at one revision and returns what a majority has identically. Two members that are damaged within one page of keys can
prevent agreement; the collection then fails, and health says so. That needs a damaged majority, which may cost availability.

**One walk over one snapshot,** shared with backups. A manifest counts as lost only if two consecutive snapshots need it,
because a concurrent collection may have replaced an archive page and deleted the old one. Treating a lost archive index like
a lost manifest would turn one lost file into the deletion of a year of intact ones. Stopping for ever would fill the disks.
So deletion waits seven days, with a problem in health.

**A process for each collection,** under a lease that any coordinator can take. A thread would share the GIL with the leader,
and a node's allocator keeps what it frees. A new role would change every `cluster.toml`. Importing the collector takes 0.7 s.

**Tombstones only suppress copying.** Propagating deletions from them would free the late node sooner, but blobs are
content-addressed and can be written again, so an old disk's tombstone could delete a saved blob. Dropping a tombstone once
no peer holds its blob fails when a node returns with an old disk, so they last 30 days. A blob that a majority holds is
copied despite its tombstone, because every acknowledged write reaches a majority.

## Measurements

One run each, on a loaded machine.

| Run | Result |
|---|---|
| Each of three members damaged in turn, a collection every 2 s | Three copies throughout |
| A storage node restarted within the grace period | 129, 129, 129 blobs; then 15, 15, 129, and the same 30 s later |
| The walk and the digest set alone, for 105,000 synthetic results of 100 blobs, with manifests in memory | 28 s of CPU and 536 MiB. Decoding whole manifests, with their 2,400 extents, had not finished after 100 s |

## What remains

Gateways and leaders read from one member, so a leader could write a damaged grid record back to all, and an N-1 report would
copy it to the case's own key. Reading every record by majority would triple the cost of `latest`, and comparing values in the
transaction would make the damaged member diverge further. Each record therefore ends with a CRC-32, and only a record that fails it is
read again by majority. A record that an earlier release wrote is unprotected until it is next written.

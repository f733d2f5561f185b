# Backup and restore

## The problem

Replicas protect against lost machines, not against a lost site or an operator's mistake. The only way to copy a cluster
was to stop it and copy every host's directory, and such a copy is dangerous: an old etcd member looks valid.

## Options

| Option | Why not, or why |
|---|---|
| `etcdctl snapshot` and a copy of one storage node | Needs a tool that is not installed and access to a host's disk, restores only to the same members, and nothing ties the two copies together |
| Copy every blob that the storage nodes list | Knows nothing of the records, but cannot tell a blob that was collected during the copy from one that is lost |
| **Read the catalog at one revision, and copy the blobs that it needs** | Chosen (6bd4f3a). It runs wherever `cluster status` does, restores to any layout, and shares its list of references with garbage collection |

These were compared by reasoning; only the last was built.

## Decisions

- **A backup never blocks garbage collection.** A blob may vanish between the catalog's reading and its copy; the master's
  warm start becomes garbage every five minutes. The backup then reads the catalog again and copies the difference. A blob
  that two readings need and no replica has is lost: the snapshot records it, and the command exits with 1. Refusing
  instead would let one lost file prevent every later backup.
- **A backup never deletes.** A mirror would erase the only copy when it is run against an emptied cluster.
- **A restoration does block garbage collection**, through a key under a lease, because it may outlast the grace period
  and no record names its blobs until the end. The grids' records are written last, in one transaction.
- **Restored feeders start cold.** Their warm starts exist only in the workers' memory, and the ID that names them derives
  from the old cluster's etcd revisions.

Not measured: the speed of a backup at full scale, and its effect on a forecast's latency.

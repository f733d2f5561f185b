# The default etcd, and the repair of members

## The default (05664b2)

The default was conda-forge's newest, 3.4.16, which lacks the fixes of stale linearizable reads.

| Option | Outcome |
|---|---|
| Send every read through the Raft log on old versions | Not built: an fsync per read, and 3.4.16 lacks other fixes too |
| etcd's own release archives | Static, and 3.7 catches up faster, but they could not be fetched, so neither pinned nor tested |
| Debian stable, 3.4.23 and 3.5.16 | Too old. Such a version on `PATH` is now passed over |
| **Debian's 3.5.30** | Chosen: the tests already ran on it. It needs glibc 2.34, and replaces the 43 MB `py-rattler` |

The download from `deb.debian.org` was run on x86-64. The ARM64 executable and the `snapshot.debian.org` URLs were not.

## A member that stays behind (1be7fdd, 8ea3719)

On five machines, a member's lag grew for minutes after a partition while the leader sent it 105 MB/s, and two more lost
hosts then stopped publication for 111 s. The inferred cause is a queue of repeated log messages, which the leader drops
when the connection closes. So the first repair is a restart, which also works when the others have no quorum without the
member, and the second is a rejoin.

That fault did **not** reproduce on 2ed56e9 in network namespaces of one machine, in three runs: with unlimited links, at
200 Mbit/s, and at 800 Mbit/s with direct etcd readers and 18 kB writes. That the repair ends it is therefore unconfirmed.
Those runs showed a shorter delay, consistent with TCP's backoff on connections that etcd keeps. Sampled every 3 s:

| From the end of the partition until | 2ed56e9 | With repairs |
|---|---|---|
| A member that was cut off for 35 s has caught up, s | 12, 13, 13 | 10, 10, 13 |
| There is a leader, after 15 s without a majority, s | 10, 8 | 6 |
| All five have caught up, after the same, s | 16, 14 | 6 |

The last two rows are the gain of 8ea3719 alone: with only 1be7fdd they were 10 and 16 s.

## Corruption

Both of etcd's own checks were rejected, from how etcd defines them and without a run. The periodic check raises an alarm on
which every member refuses requests, so one damaged disk would stop a healthy majority. The initial check ends a starting
member that differs from any one peer, so a healthy member would rejoin, perhaps from the corrupt one. Each supervisor
instead compares the checksum that both use (`HashKV`), and replaces only its own member, if a majority contradicts it.

## Two old disks and a late host

Two old copies and two members that had missed a write formed a quorum, and the late host then deleted the only log with
that write. A longer wait alone is no fix, since a host can be later still, and waiting for all five would end the recovery
from a power loss with one dead host. No record inside a directory shows that it is current, but a file's change time can
show that it is a copy, and recognized copies no longer count. Disk images remain unrecognized, so the wait also rose from
5 to 30 s, which every recovery without some host pays, and a rejoin keeps the directory.

## A wrong guess

etcd logged `ignoring common name` for every request. Certificates without a common name did not stop it. The warning
depends on the `Accept` header, which is now omitted.

## The repairs' thresholds, and the time to recover, at 12b0ed2e

| Fault | Test | Repair |
|---|---|---|
| It stays behind, or hangs | Its host reaches the leader, but within 5 s the member has neither applied the entries that the leader had at their start nor halved its lag. A starting member has 10 s more | A restart; if that does not help, an empty directory. The interval doubles with each repair |
| It hangs while nothing is written | It has not answered for 15 s, or for 60 s if there is no leader | A restart |
| Its connections stay silent after a partition | It has served, and has now had no leader for six election timeouts, although its host reaches a majority | One restart |
| Its database is corrupt | [A record's checksum or a majority](../../docs/design/etcd-safety.md#corrupt-databases) shows it. Databases are compared after each start and each copy, and every `etcd.corruption_check_interval_seconds` | An empty directory, once the others have a quorum |
| Its database has reached etcd's quota of 8 GiB, so writes are refused | etcd's alarm | A defragmentation, every ten minutes until a tenth of the quota is free. The alarm then ends |

Until a comparison, a [majority's confirmation](../../docs/design/etcd-safety.md#reads-and-conditional-writes) hides a corrupt member. A record that
is damaged on a majority gets 503, and stops the deletion of blobs until it is repaired or its grid is deleted. etcd's
corruption alarm is off, because it makes every member refuse requests when one is damaged.

A recovery reads each member's newest log file, of up to 64 MB, at least twice. Its coordinator meanwhile renews a lease of 3 s
on the stopped members, which start no other recovery. That lease and the timeouts for reading a log double after each failure.

### Time to recover

`python -m benchmarks.etcd_recovery`, with etcd 3.5.30 and all hosts on one busy 32-core machine.

| Situation | Until etcd accepts a write: median, s | Maximum of 10, s |
|---|---|---|
| One of three hosts is dead, and a second member is killed | 0.6 | 1.6 |
| All five hosts are killed, and four are started | 0.7 | 1.1 |

The second row excludes the wait of 30 s for the fifth host ([`etcd.absent_member_timeout_seconds`](../../docs/reference/settings.md#etcd)).

etcd holds only a grid's [newest cases](../../docs/design/architecture.md#the-catalog), so these times do not grow with the cluster's age.
A directory of 0.1.0 has all of them in etcd until its first garbage collection: with two million, one restart took 25 s.

### When a process can miss a loss

Every storage node of every group receives the marks, and a node that starts first merges them from more than half of all
storage nodes, or from one that has. A process reads the marks again whenever it has connected to an etcd member, as it must after
a loss. `cluster resume --accept-data-loss` first copies the marks to a majority of every group. While a storage group has a majority,
a process misses any other loss only if both of these hold:

- Every node with the mark is unreachable.
- The reachable nodes have been paused or cut off since the publication, or more than half of all nodes were down at that time.

If every disk with the mark is lost too, a gateway or coordinator that has kept running stores it again. It discards the mark
only if etcd has restarted empty, as when the hosts are [rebuilt](../../docs/reference/backup.md#rebuilding-every-host), or if that grid was restored after the loss.

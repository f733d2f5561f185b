# Starting etcd safely

## Problem

In the prototype, one old or empty etcd disk plus one unavailable member silently lost all of 100 acknowledged writes.
An old copy is a valid directory, so the evidence has to come from the other members.

## Options for a restart without a quorum

| Option | Outcome |
|---|---|
| Restart each member on its directory | lost writes in 16 of 24 prototype runs |
| `--force-new-cluster` on the newest log | not built: it keeps only entries known to be committed, and it serves clients from a single disk |
| Copy the newest directory to the others | not built: the member's identity is inside the log's checksum chain |
| Stop all, compare logs, start exactly a majority that includes the newest | chosen: no election succeeds without the newest log's vote |

Members whose log equals the newest all start, so a clean restart needs no membership change. The first member's
supervisor coordinates; an election would add nothing, because all must be reachable. The price is availability: one
host down plus a restart of a second member stops the service until the first returns or is replaced.
[A later design](etcd-majority.md) removes most of that price.

## What failed

**Reads stalled for 6 s after the leader died.** A rejoin took 6.4 s in two of three kills, and 0.45 s in the third. The
timing matched etcd's request timeout, which points to a read-index request lost in the leader change. A read that takes
over 0.7 s is now repeated as a transaction with a no-op write, which goes through the log. The slow rejoins fell to 2.3 s.
The longest stall that a client sees (`python -m benchmarks.infrastructure`, 7 trials, p50 and maximum):

| etcd leader | Read | Write |
|---|---|---|
| killed | 0.73 s, 0.76 s | 1.02 s, 1.05 s |
| paused | 0.72 s, 0.75 s | 0.62 s, 1.04 s |

**A disk lost during another member's rejoin stopped the cluster for good.** The scripted tests passed, but
`python -m benchmarks.infrastructure_faults --seed 2` hit it in its fifth round. The rejoining member had discarded its
log, so one log was left and no majority could start. Nothing was lost, but there was no way out. Now the member without
a log starts empty under its old identity: it cannot campaign, and votes for the survivor. A copy whose identity has been
removed counts as empty.

**That fix first livelocked.** The empty member needs 2 s to learn the membership. It counted as stopped meanwhile, so a
new recovery interrupted it every 2.5 s. A member now counts as running from the moment it is chosen.

**A killed rejoin held its own lock,** which delayed the next attempt by 7 s. A member now takes over its own lock.

## Results

After these fixes, 48 rounds of four overlapping faults each (five seeds; six rounds with five replicas) lost no
acknowledged write. On 2-core machines, all nodes were ready 2.0-12.3 s after a round's last fault.

The whole service also ran on three separate 2-core machines with a small grid, one forecast a second and a reader, through
this sequence, once:

| Fault | Observed |
|---|---|
| power lost everywhere, unsynced writes dropped | equal logs; all three resumed |
| A partitioned; power lost everywhere; B restored from an old copy; C started 29 s after the others | no etcd process and a 503 until C returned; logs (3, 520), (2, 385), (3, 615); C and A resumed, B rejoined |
| C partitioned for 12 s; B's power lost and its disk emptied; a one-way partition of A | publication continued, within 4.3 s |

Of 93 forecasts 89 were published. The other four were one forecast file that the solver of that hour did not converge
on. Every status, and three files of each result, read back unchanged; `latest` never moved back in 1,621 reads; and the
three storage nodes ended with 819 blobs each.

## Remaining limit

A member's log is ignored until its supervisor has seen the promotion succeed. A write acknowledged by that member and
one other in this short interval is lost if all members then crash and that other's disk is damaged. For publications,
the storage nodes' high-water marks detect the loss. This limit was closed when a [rejoin began to keep the log](../bugs/host-loss-during-rejoin.md).

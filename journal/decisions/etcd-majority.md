# Restarting etcd with a majority

## Problem

The [first gate](etcd-gate.md) needed every member's supervisor for any start without a quorum. One dead host and one
process crash stopped a cluster of three, and after a power loss four of five hosts waited for the fifth, with saved
results unreadable. Recovery also killed members that took over 15 s to start, for ever.

## Evidence that a disk is current

| Option | Outcome |
|---|---|
| A marker of a clean stop on the disk | Rejected: an old copy has one too |
| The supervisor outlived the process | Chosen (d5d9ab6), with checks that the log is still the one that this process wrote |
| Four of five logs outvote one old disk | Chosen. The price: two old disks and a missing host can now lose a write, where the cluster used to wait |
| Other hosts witness each member's log position | Not built: a witness lags, and cannot know that the other two did not commit after it lost contact |
| Remove a dead member, so that every write is on both survivors | Not built: the dead host could then not replace a survivor that fails, even on the operator's word |

The first design passed evidence into the recovery plan. That was unsafe: one recovery starts the newest and a damaged
member, and leaves out a current but lagging one; a second recovery, which cannot reach the damaged member, starts the
lagging one; those two form a quorum without the write. Now a recovery voids the evidence of every member that it stops.
Members with evidence restart by themselves, so the plan does not need it at all.

A crashed member used to discard its directory and rejoin. It now resumes in place, because a host that fails during a
rejoin leaves a cluster of three with one log. A member that exits by itself still rejoins, which replaces corrupt files.

An absent member may be running, which needs two further rules. The coordinator confirms its stops before it starts anyone,
since there is no fixed coordinator any more. And the started members must include the highest vote, or an old disk could
vote twice in one term. That rule comes from the argument in `docs/recovery.md`: with it removed, 20,000 seeds of the
simulation found no loss, so only a direct test covers it. With all rules, 20,000 seeds each of four configurations lost
nothing; with a false `resume`, the simulation finds a loss within its 200 seeds.

## Reading without a quorum

| Option | Outcome |
|---|---|
| Storage nodes keep an index of finished cases | Rejected: a second replicated structure, with its own repair and a backfill |
| Parse etcd's database and log in Python | Rejected: the database lags the log by 5 s, so this means applying Raft entries |
| Serializable reads from the member | Used if it has served since its start. Otherwise etcd has not opened its client port |
| A copy of the directory as a one-member cluster | Used for the rest (1bc6768). It has the entries that the log marks as committed |

## Versions

conda-forge's newest etcd is 3.4.16, Debian 12 has 3.4.23 and Debian 13 has 3.5.16. All lack the stale-read fixes of
3.5.28 and 3.6.9. Debian testing has 3.5.30, which CI extracts. No build of 3.6 or 3.7 was available, so their renamed
option is taken from upstream's sources and is untested. A rolling upgrade from 3.4.16 to 3.5.30, with an emptied member
rejoining after each step, took under 0.4 s per member.

## Results

On one shared 32-core machine at a load of about 20, with etcd 3.5.30:

| Command | Result |
|---|---|
| `etcd_recovery hosts`: one of three hosts dead, a second member killed | writable after 0.63 s at the median of 10, at most 1.6 s |
| The same: all five hosts killed, four started | 5.7 s, at most 6.1 s, of which 5 s is the wait for the fifth |
| `infrastructure_faults`, 15 rounds each with 3 and 5 replicas | none of 2,655 and 3,515 acknowledged writes lost; all nodes ready within 4.3 s |

# Cluster time

## Problem

In 234be93 every process read its own wall clock. With a retention of 30 days, a leader one year ahead for one collection
deleted 1,456 and 1,667 new results from every replica. A leader 60 days behind for 18 s dated 12 results so that they
were deleted later. The guard measured ages to the newest publication, but the same clock had dated that publication. A
host that was an hour off also ended forecasts within seconds after a restart, and set `stale` at random.

So a wrong clock does harm twice: when an age is judged, and when a timestamp is written.

## Options

| Option | Outcome |
|---|---|
| Each storage node checks expiry against its own clock | Rejected: it does nothing about a timestamp that was written wrongly, and the expiry flag is in etcd |
| The median of the hosts that answer | Rejected: with one of three down and one wrong, the median of two is a guess that deletion would trust |
| Wait for an agreeing majority before every timestamp | Rejected: one dead host and one wrong clock would stop publication |
| Count elapsed monotonic time in etcd | Rejected: retention would stand still while the cluster is down, and needs a steady stream of writes |
| The collector stamps each finished case with an agreed time | Rejected: every record is written twice, and old directories reclaim nothing for one more period |
| Bounds that a majority of *all* hosts supports, and a separate estimate | Chosen (ebd3825, 1bc6768) |

Decisions that cannot be undone use the bounds, which become wide or infinite without agreement and then delay the
decision. Timestamps use the estimate, which moves only as far as the bounds force it. Each case stores the upper bound at
its end. A bound far in the future is lowered by the next collection that has agreement, so nothing is kept for ever.

The supervisor owns the comparison, because its memory of the last agreement outlives the restart of a gateway or
coordinator, which was the failing case. Nodes fetch an offset from the host's monotonic clock, so reading the time is
one addition and the main job sends no message for it. The collector asks all hosts itself.

## What was not a fault

The grace period of unreferenced blobs already used each storage node's monotonic clock, and a node deletes only its own
copy. But a node that has just started deletes nothing for one grace period. A collection schedule that merely survived
restarts would therefore run at once after a restart of the cluster, delete nothing, and wait six hours. It now also waits
until a majority of the storage nodes has been up for the grace period.

## Checks

`tests/cluster/runtime/test_clock.py` enumerates every wrong minority and outage for up to six hosts, and simulates 100
days with another wrong minority each day. `tests/service/test_host_faults.py` shifts the clock of the leading host of a
running cluster by a year and by -60 days. It shifts Python's clock only; etcd and TLS keep the true one. Certificates
began one year before their creation, which would have cut off a host whose clock was reset; they now begin in 1970
(cac66ba).

## Limits

Monotonic clocks are trusted not to jump. A cluster on one machine has one clock.

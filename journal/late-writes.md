# A late write undid a later one, unless its client cancelled it

Found by the second fault audit, which fixed it only for clients that cancel. With plain HTTP, a resumed gateway still deleted
a grid that had been added again, restored a retention period or a revoked token, and gave a forecast to a grid's successor.
A handler read the present state, so its compare-and-swap could not tell that the request was older than that state.

## Fix

`service/write_fence.py` adds conditions to every etcd write of a request.

- Each write stores its attempt's ID under a hash of its path and of its grid. Each route has its own buckets, and all
  spellings and revisions of a forecast time are one path. It requires that the keys of conflicting writes
  are no newer than a revision from within 0.3 s of its arrival. Slow uploads are therefore unaffected, unless they conflict.
- A submission conflicts with the deletion of its grid and the withdrawal of its path. Any other write conflicts with every
  write of its path, also one that changed nothing. A grid's deletion conflicts with every write to that grid.
- After a stall of the event loop, the requests in the sockets count as having arrived when the stall began.
- A write is refused if etcd first answers over 5 s after its arrival, or if its connection has closed by then. A
  [probe](late-write-after-partition.md) finds the closed connections whose FIN has not arrived.
- An independent test of the clients held a deletion in TCP between the gateway and etcd, past its 503 and a later publication.
  The conditions are part of the transaction, so they stop that too. The client now also cancels a write after a 503.

| Option | Why not |
|---|---|
| Refuse every write in progress after any gap in etcd's answers | Each etcd election would fail all uploads and imports |
| One key for all writes of a grid | A batch's upload would refuse every slow forecast |
| The kernel's time of the last received segment | A large upload continues after the pause, and a paused virtual machine has none |

## What no server can detect

A proxy that holds a request and then delivers it on an open connection presents the same bytes as a client that sends it
then. So does the network, if a client gives up but leaves its socket open. Only `Tdopf-Request-Id` and a cancellation distinguish the two. Likewise a gateway of an earlier release runs its own
code until its host is upgraded: that of 2ed56e9 ignores cancellations, and neither it nor 09ab128 has these conditions.

HAProxy 2.6 does hold requests. With `maxconn 1` and a long poll in progress, it queued a change of policy, and delivered it after
its client had timed out and made another change. That undid the later change in 3 of 3 runs, and in 0 of 3 with `option abortonclose`.
Had the client waited instead, the gateway would have received the same packets at the same times, and would have had to apply
the write. So any rule that refuses the first refuses the second too. Dating a request by its connection does not help, since a proxy
can connect late. Requiring a request ID or a precondition would refuse every existing plain HTTP client.

## Costs

One more etcd read for each write, and one more commit for each that is no submission. A slow write that overlaps a conflicting
one gets 503. At most 1,024 small keys for each route and kind of write remain in etcd.

A review suspected that a batch's upload keeps `grid delete` at 503. It succeeded in 10 of 10 runs, with storage nodes or etcd paused in eight. With
etcd paused 92% of the time, two of four deletions had one attempt refused. Slower etcd can refuse more, since a deletion must not remove a later study.

Tests: `tests/service/test_delayed_requests.py`.

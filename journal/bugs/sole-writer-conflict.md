# A sole writer got 503 for a conflict with its own previous write

Seen by an independent test of the gateway. To reproduce it, one client changed a grid's policy in a loop, while gateways or
etcd members were paused for 0.2 to 0.5 s at a time.

| Paused | Refused writes, on one gateway | Alternating between two |
|---|---|---|
| Nothing | Not run | 0 of 123 |
| Gateways | 0 of 11 | 10 of 22 |
| etcd members | 0 of 52 | 2 of 22 |

The [fence](late-writes.md) dates a request by the last etcd revision that its gateway knew, unless it reads a newer one within
0.3 s. So it also refuses a write whose predecessor went through another gateway since that revision.

## What was fixed

A slow read could lower the known revision after a write had raised it, which allows the same refusal on one gateway. That was found by
reading. Now only a loss of etcd's data lowers it. The error message also claimed that the other write came later, which the gateway does not know.

## What remained

A gateway that was paused, or got no answer from etcd, cannot order a request against the writes of that period. It refuses,
since the other choice could undo a later write. The Python client and the command line repeat the write.

**Failed attempt.** Accepting the write whenever its connection is still open passed the expected failure. Four tests of late writes then failed: a deletion
removed a later forecast, and a rotation restored a revoked token.

No complete fix exists. If the gateway's machine is suspended, it receives the request on resumption, whether the client sent it before or after the other
write. It has the same bytes and the same etcd state in both cases, and one of them must be refused.

| Option, not built | Why not |
|---|---|
| Store each write's cluster time, and compare it with the arrival | A resumed host's time is behind for some seconds, so its writes would look earlier, and a late write could undo them |
| Watch the keys, or delay each response until all gateways have read etcd again | The gateway in question receives nothing from etcd |
| The client sends the revision of its previous write | It needs a new header, and helps only the clients that already repeat the write |

## Resolution

The last option was built as [`If-Match`](late-writes.md), and the gateway no longer dates requests.

Test: `test_sole_writer_can_move_to_a_paused_gateway` in `tests/service/test_delayed_requests.py`.

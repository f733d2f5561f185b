# Growing a cluster while it serves

**Problem.** A one-machine cluster accepted a remote host, which could reach none of its loopback addresses, and two moves then stranded their replicas.
Changing the addresses took four edits and a restart. The replica count was fixed, so three replicas became five only through a restoration.

**Design.** Each command repeats one pure function, which returns the next configuration, until that changes nothing. So it keeps no state, and a repetition
continues it. Each step is an ordinary change with the ordinary checks, and [etcd safety](../../docs/design/etcd-safety.md#adding-a-replica) has the argument.

| Question | Chosen | Rejected |
|---|---|---|
| From 3 to 5 | Through 4, so successive majorities intersect | At once: 2 of the old 3 miss 3 of the 5. Joint quorums: every client of etcd and storage would need them |
| A new etcd member | A voter at once, as after a move | A learner: the catalog is small, and the start rules would need a third kind of member |
| The first machine's address | An explicit command | Choosing it in `add-host`: it opens ports, and a machine can have several addresses |
| The supervisor's address | It listens at both, and the command tests the new one first | A restart, which stops every node of a one-machine cluster |
| The loopback gateways | They stay until `--gateways` | Moving them with the rest: the clients' URLs would end before others exist |

Even counts showed a gap in the recovery. With four configured members and three voters, it started three logs, of which an old disk and a lagging one are a
quorum. It now needs two newest logs among them, or the operator.

One run in network namespaces, with a forecast of four feeders about every 1.5 s. All 35 were published, and no request failed.

| Command | Duration, s | Slowest forecast, s |
|---|---|---|
| `set-address` | 15 | 1.0 |
| `set-replicas 3`, from one machine | 14 | 0.8 |
| `set-replicas 5` | 16 | 1.0 |

**Tests.** `tests/cluster/supervisor/test_growth.py`.

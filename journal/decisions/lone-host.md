# Serving from the only host that is left

**Problem.** After the loss of two of three hosts, the third had a log and every blob, but served nothing and could not be backed up.
`cluster resume --accept-data-loss` started empty members as the log's other voters, so it needed a lost host's address.

## Making the log the only voter

| Option | Result |
|---|---|
| Keep the empty voters, and force a new cluster only where their addresses are gone | Two mechanisms for one case |
| Copy every key into a new etcd | Revisions change, and they are the leaders' epochs |
| `--force-new-cluster` for every accepted loss | Chosen. It replaced the choice of empty voters and the recovery's second phase. The lost members' identities are removed, so their logs cannot vote if they return |

That option alone discards the entries after the log's recorded commit index. etcd writes that index only with the next entry, so the last
acknowledged write is among them. The supervisor therefore first appends a record that commits the whole log. The forced start runs without
peer certificates on loopback, and corrects the member's own peer URL, so that no joining member sees the old one.

## `cluster take-over`

A resume needs a majority of hosts to answer, so a lone host needs another configuration.

| Question | Chosen | Rejected |
|---|---|---|
| How many replicas? | One, which [grows online](online-growth.md) | Three on one disk: it would copy every blob twice, without protecting any |
| Which authority? | A new one | The old one: a host lacks its key, which a new address needs. Worse, two former hosts that return have a quorum, and their garbage collection would delete this host's new blobs |
| A latest result whose files the host lacks? | The grid has no `latest`, as after a damaged backup | Keeping it: every forecast needs its tables, and would fail |
| A backup without a takeover? | Take over on a copy of the directory | A second way to read the catalog and the blobs |

**Cost.** Clients need a new `ca.pem`, unless the gateway has its own `https.pem`. Hosts that had only workers must be added again.

In network namespaces on a saturated machine, the last of five hosts served at a new address 15 s after the command began, with the newest result, and
published a forecast of four feeders 2 s later. That was one run. The command copies no blob, so only the number of grids adds to its time.

**Tests.** `tests/cluster/supervisor/test_takeover.py`, and `test_directory_from_before_a_move_is_resumed_at_any_addresses`.

# Independent audits under faults

The promises below were listed, and a recorder and a checker were written, from the requirements and `docs/` alone: without
the source, its tests or `testbed/history`. The source was read only afterwards, to fix what the checker reported.
There were two audits; the [second](#second-audit) ended on e836083.

## Promises

| Promise | Check on the record |
|---|---|
| An accepted forecast and a saved result survive | No 404 after a 202 or a publication. After the last fault, every accepted case is listed, and six files of every unexpired result are read |
| A result always reads the same | One SHA-256 for each file, and one digest and objective for each case |
| A result is whole, and of the accepted table | Its `forecast_digest` and its stored table match the submitted bytes. Of two concurrent corrections, one is accepted |
| Only verified results are published | Every summary's mismatch, limit violation and voltage error are within tolerance |
| A step uses only replies with its tag | Every completed round in the coordinators' audit logs |
| `latest` never moves back | No read returns less than any client had seen published before that read began |
| A final status is final | One final status for each case, and no pending one after it. This includes studies |
| Deadlines hold, whatever a minority of clocks says | No `missed_deadline` before the deadline; nothing pending 5 s after it; `received_at` within 2 s |
| `stale` is set after a newer case has failed or is late, and only then | Both directions, for every read of `latest` |
| A bare time gives the newest revision; an older time is refused | Reads after a correction; 409 |
| A withdrawn case is never published; a published one cannot be withdrawn | The reply to each withdrawal agrees with the final status |
| Retention and collection delete nothing early | No 410 within the period; no 200 more than 5 s after it |
| A deleted grid is gone, and its successor starts empty | Each incarnation has its own model digest. An upload across the deletion gets 404 |
| A backup that succeeds can be restored | `latest` is the snapshot's, the files are identical, and the next forecast is published |
| A new token works at once, and a revoked one stays revoked | The new, the previous and the first token, on every gateway, every second |
| A degraded result says so | `degraded`, `violation_count` and the rows of both violation tables agree |
| Every study of a batch ends once | The summary has every study, with the status that its table implies |
| A majority keeps publishing, also when any one storage group is lost or full, and during an upgrade | The times between publications. Second audit: no feasible forecast fails or misses a deadline of 90 s |
| Second audit: a mirrored file survives its group | While a group is lost, every file but `nodes.parquet` is read, if both groups were writable during its case |
| Second audit: node voltages are on a majority before publication | They are read after a power loss of every host, with two of each group's five disks erased |
| Second audit: `latest` does not move back if etcd and a group lose data | 503, or no older result, on every gateway |
| Second audit: a batch has one initial state, and equal tables agree | One digest; objectives within 1e-4 |
| Second audit: a failover applies a write once | A gateway is paused with the request, and resumed after the client's next write |
| No request gets 500, and no valid one is refused | Every reply |

## First audit

### Method

Eight virtual machines of 4 cores ran 5 replicas, 3 coordinators, 8 gateways, 24 workers and two added storage groups,
on etcd 3.5.30. Garbage collection ran every 15 s. Two more machines sent about 1,000 requests a second to all gateways, and
recorded each one's start, end, status and body digest. The order of two requests counts as known if they are 0.1 s apart.
Traffic went through software tunnels, and the processors differed, so the times are indicative.

| Grid | Load |
|---|---|
| The real day: 100 feeders, `--load-floor 0.2` | A forecast every 2.3 s |
| A small one, with a retention of 60 s | Two forecasts a second, some infeasible; batches |
| A small one with emergency limits | A forecast a second, half of them degraded; batches |
| A small one | Added, published to and deleted in a loop; every third time backed up and restored |
| A small one | Six operations of the Python client, starting from each gateway |

On the first three, 12% of the forecasts were corrected, 5% withdrawn, and 5% had a deadline of at most 0.2 s.
The checker reported each of 16 kinds of violation that were planted in a record.

One schedule of faults ran: two partial partitions of an etcd member from its leader for 35 s, each followed by the power loss of two other
hosts; each coordinator's host, with its workers, cut off from the storage majority; silent losses and pauses of hosts; three clocks
wrong at once, by up to 400 days; a dead host with four further power losses and a wrong clock; an added group without a majority;
a one-way partition; and the power loss of every host.

### Faults found at 0bb396a

| Observation | Cause | Fix |
|---|---|---|
| A revoked token was accepted just after the revocation had returned (3 requests) | Other gateways learned of it from a watch | d5ca3c1: they read the rotations twice a second, and a revocation waits 1.5 s |
| A gateway that was cut off during a rotation answered 401 to the current token, so a client would not fail over (3 requests) | A failed refresh counted as a negative answer | b8d5142: 503 |
| A submission or a file read took 10.1-10.8 s when its gateway's host was lost or paused | Only reads of a case or of `latest` had a short timeout | 0f23925: the client probes the gateway while a response is pending |
| In a test, not in the record: a coordinator began a term on a deleted grid | It saw the leader key disappear before the grid's record | 8c735f2: the election requires the record |

Checking etcd on every request would make a revocation exact, but would stop reads without a quorum. A short timeout
on every request would repeat large uploads. TCP keepalive cannot detect a paused process.

### Results

The second run began on 2ed56e9, and upgraded one host every 12 s before the faults. The first ended with new kinds of damage instead:
142,490 digits changed in a running etcd member's database (it rejoined after 23 s), 2,340 overwritten ranges in two hosts' segments, an old
and an empty disk at once, and 8,927 files of a backup deleted, zeroed or truncated. No read differed, and the next backup and restoration succeeded.

| | 0bb396a | a4a571a |
|---|---|---|
| Recorded events | 972,294 | 892,092 |
| Published forecasts of the first three grids | 2,806 | 2,511 |
| Audited rounds (a power loss drops the unsynced log) | 10,959 | 33,098 |
| Lost, changed, reordered or early expired results; mixed rounds; 500 | 0 | 0 |
| Longest gap between publications while a majority ran: small grids; real day | 4.4 s; 6.9 s | 6.5 s; 12.3 s |
| The same during the upgrade | 5.8 s (a separate run); not run | 2.6 s; 4.9 s |
| Longest gap across the power loss of every host | 17.3 s | 16.7 s |

- Gaps include withdrawn and deliberately late forecasts. Of the 12.3 s, 10.5 s were one solve:
  `warm:failed:183`, a diagnosis and a cold run, at 14:10.
- The first run began without a load floor, and its [infeasible night](real-day.md) is left out: 43 cases failed from 01:25 on, after one of 17 s.
- In all four partial partitions the supervisor restarted the member 3-4 s after the heal. The two power losses that followed gave the
  small grids gaps of at most 3.1 s, against 111 s on five hosts at 2ed56e9.
- Cutting a host with workers off from the storage majority gave gaps of at most 6.5 s.
- The revoked token was seen in the separate run. That run was abandoned, because its host directories had not been synced before a power loss.

The second run found two more faults:

| Observation | Fix | Checked by |
|---|---|---|
| The client took 10-11 s if it failed over to a second host just as that lost power | f4ff8e7: it probes every gateway but the last | A test, and the last 7 minutes of the run |
| Two backups failed while one host was down. Inferred cause: a blob that was collected meanwhile counted as unavailable | 3799752: the catalog is read again | A test only |

### Remaining at a4a571a

- With one host lost, the slowest client calls took 1.1-1.3 s in all, and with two or three up to 2.1 s. `wait_for_latest` can add 2.5 s.
- A gateway that answers probes but is cut off from the other hosts holds a client for 5-12 s. [4c6ab6a](../decisions/client-failover.md) ended that.
- Such a gateway has no majority of clocks, so expiry waits: one read in each run got a file 16-29 s past its period.
- Under these continuous priority forecasts, a batch of 60 small studies took several minutes.

## Second audit

A second auditor extended the recorder and the checker, again from the docs alone, after all storage groups became equal,
workers began to confirm their uploads separately, and the client got its probes.

### Method

Eleven virtual machines of 3 cores ran 5 etcd members, two storage groups of 5, 3 coordinators, 8 gateways, 11 relays and 77 workers.
Each group's hosts had two etcd members, so that either group could be lost whole. A twelfth machine sent about 450 requests a
second, and ordered them by its one clock. A rehearsal on seven hosts of one machine came first; it also destroyed every disk of one group.

The real day had 200 feeders (seed 7717, no load floor) and a forecast every 2.5 s. Added were the as-found day with 30 feeders, and batches of 64 studies of
the real grid. The as-found grid and the small degraded one had no priority.

Each run began on 2ed56e9, upgraded a host every 9 s, added the second group, moved three etcd members and added the grids again. Then:

| From, s | Fault |
|---|---|
| 5, 42 | Each group's five hosts are cut off for 25 s |
| 80, 120 | They lose power for 20 s; the second group silently |
| 162, 188 | Their disks are full for 18 s |
| 215, 232 | A coordinator's host is paused, then the first group's hosts |
| 258 | Five clocks are wrong for 40 s, by -30 to +400 days |
| 305 | The first group's disks allow 40 operations a second, and a coordinator's host loses power |
| 340 | A host is dead for 85 s. Meanwhile: three power losses, an empty disk, a wrong clock and a one-way partition |
| 445 | Every host loses power, and two nodes of each group return empty. All unexpired forecasts' results are then read |
| Last run only | Every etcd member is set back by 40 s, and the whole first group returns empty |

The checker reported each of 21 kinds of planted violation. A changed file is noticed only if it is read twice: planted among the
rehearsal's sparse reads of short-lived results it was missed, and on the real day it was found.

### Faults found

| Observation | Cause | Fix |
|---|---|---|
| A paused gateway resumed, and deleted a grid that had been added again and had a result. Likewise it restored a revoked token and a retention period, and published a deleted grid's forecast in its successor | The client had completed the request elsewhere and continued. Idempotence covers a repetition, not a reordering | e53a47e: the client cancels unanswered attempts, and every etcd write of a request requires that it is not cancelled |
| `grid add` got 500 from a gateway with a full disk, so the client did not fail over | `ENOSPC` had no status; while unpacking it would have given 422 | a2e1e43: 503 |
| A resumed gateway accepted a token that was revoked during its pause | It checked its old copy until the next refresh | 44bce01: a copy older than 1.5 s is read again first |
| The same in the next run, 3 requests | Inferred: its etcd member had been paused too, so that read exceeded its timeout of 1 s | e836083: 5 s |

The first came from a directed test: a random schedule rarely has two conflicting writes within one pause. Options that were not built:

| Option | Why not |
|---|---|
| Drop a request whose connection has closed | The pause can begin after that check, and a partition delays the close |
| An expiry time in the request | It needs the client's clock, and the client would have to wait for it |
| Preconditions on each resource | An additional read before every write, and one rule for each route |
| Each attempt cancels the earlier ones | A write that takes longer than the client's timeout would never complete |

### Results

The second run was stopped at 288 s for the last fix. Gaps include withdrawn and deliberately late forecasts.

| | d3556d2 | a2e1e43 | e836083 |
|---|---|---|---|
| Recorded events | 302,418 | 232,051 | 307,655 |
| Published forecasts: real day; as found; small grids | 214; 18; 1,011 | 176; 18; 717 | 221; 23; 840 |
| Audited rounds | 3,090 | Not read | 35,842 |
| Lost, changed, reordered or early expired results; mixed rounds | 0 | 0 | 0 |
| Reads of mirrored files while a group was lost; failures | 271; 0 | Not noted; 0 | 264; 0 |
| Reads of `latest` around the rollback; older results | | | 3,410; 0 |
| Longest gap while a majority ran: small priority grid; real day | 5.9 s; 57.6 s | 5.3 s; 9.1 s | 6.1 s; 31.8 s |
| The real day's second longest | 10.0 s | 7.8 s | 7.9 s |
| Longest gap during the upgrade | 2.9 s; 5.9 s | 2.9 s; 17.5 s | 3.1 s; 7.3 s |
| Longest gap across the power loss of every host | 12.4 s; 18.8 s | | 11.1 s; 13.1 s |
| Slowest call of the Python client while a majority ran | 1.6 s | 3.7 s | 2.0 s |

- **57.6 s** was the solver: three forecasts of the night failed as infeasible with the ramp limits as their cause, the
  [known trap at light load](../../docs/failures.md#infeasible). No outside solver checked them. The later runs ended before that hour.
- **31.8 s**: a model version was added while the second group was cut off, and the first group lost power 13 s after the heal. The
  leaders of that grid changed until the first group returned; the other grids continued. Inferred cause: the model had no mirror yet,
  because the leader checks only every 30 s. Checking when a group becomes writable again would narrow this window.
- **17.5 s** was one solve by 2ed56e9, during which two more hosts of its workers were upgraded.
- Of the real day's ten slowest results, nine passed `tdopf verify`. The tenth was solved on the model that 2ed56e9 had imported, and
  exceeds a limit of the new import by 0.032 pu; the changelog's upgrade steps warn of that.

The last run still had three kinds of report. Each was a promise that the docs made too broadly, and they were corrected:

| Report | Why it stays |
|---|---|
| A gateway that was cut off during a revocation accepted the token (2 requests, one of them 0.7 s after the heal) | Refusing would end reads without a quorum |
| A gateway that was cut off served a file 54 s past its period (1 read) | It has no majority of clocks |
| Equal degraded studies of one batch had objectives 3.1e-4 apart, with 83 and 86 violations. Those of the real grid differed by up to 3.1e-5 | Inferred: their warm starts differed, and the minimum is local |

### Remaining

- With a priority forecast almost always pending, grids without priority had gaps of up to 56 s, because they yield for half of their deadline.
  A batch of 64 studies took four minutes.
- The record does not show which hosts solved a study, so only the size of the cluster and of the batch implies that shards came from two groups.
- Not run: more than two storage groups, full scale, and hosts beyond eleven.

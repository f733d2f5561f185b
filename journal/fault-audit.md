# An independent audit under faults

The promises below were listed, and a recorder and a checker were written, from the brief and `docs/` alone: without
the source, its tests or `testbed/history`. The source was read only afterwards, to fix what the checker reported.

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
| A majority keeps publishing, also without a majority of an added storage group, and during an upgrade | The times between publications |
| No request gets 500, and no valid one is refused | Every reply |

## Method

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

## Faults found at 0bb396a

| Observation | Cause | Fix |
|---|---|---|
| A revoked token was accepted just after the revocation had returned (3 requests) | Other gateways learned of it from a watch | d5ca3c1: they read the rotations twice a second, and a revocation waits 1.5 s |
| A gateway that was cut off during a rotation answered 401 to the current token, so a client would not fail over (3 requests) | A failed refresh counted as a negative answer | b8d5142: 503 |
| A submission or a file read took 10.1-10.8 s when its gateway's host was lost or paused | Only reads of a case or of `latest` had a short timeout | 0f23925: the client probes the gateway while a response is pending |
| In a test, not in the record: a coordinator began a term on a deleted grid | It saw the leader key disappear before the grid's record | 8c735f2: the election requires the record |

Checking etcd on every request would make a revocation exact, but would stop reads without a quorum. A short timeout
on every request would repeat large uploads. TCP keepalive cannot detect a paused process.

## Results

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

## Remaining

- With one host lost, the slowest client calls took 1.1-1.3 s in all, and with two or three up to 2.1 s. `wait_for_latest` can add 2.5 s.
- A gateway that answers probes but is cut off from the other hosts holds a client for 5-12 s.
- Such a gateway has no majority of clocks, so expiry waits: one read in each run got a file 16-29 s past its period.
- Under these continuous priority forecasts, a batch of 60 small studies took several minutes.

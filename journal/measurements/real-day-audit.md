# The audit on the real day

The [first audit](audit.md) used generated grids and predates corrections, cluster time, the etcd start gate and rolling
upgrades. This one lists the promises again from the requirements and the manual. Its recorder and checker were written
anew against the HTTP API and the command line, without reading `src/`, `tests/` or the earlier checker. They were
written for these runs and are not part of the repository.

## The promises

| # | Promise | Check |
|---|---|---|
| 1 | A saved result survives any minority's loss, and reads back the same bytes under a name with a revision | One SHA-256 per file over all reads; no 404 for a case that a client has seen; every file is read back at the end |
| 2 | So does an accepted forecast, and it reaches a final status | The table read back is the table sent; no case is pending at the end |
| 3 | A published result passes the release check | The summary's tolerances for every result; `tdopf verify` on the downloaded files and the table sent, for a random sample |
| 4 | A master step uses only replies with its exact tag, linearized at its barrier | Every completed round of the coordinators' audit logs |
| 5 | `latest` never moves back in time or revision, on any gateway; a gateway that is cut off gives an error | No reply is older than any publication that any client saw before the request began |
| 6 | A result is visible whole, and never mixes two solves | One digest, objective and table per revision across `latest`, summaries and cases; one result and flag per `ETag` |
| 7 | A final status never changes, so an unpublished case is never published | All replies about each case; every visible result is `published` |
| 8 | `latest` is stale exactly when a newer case, not withdrawn, has failed or expired | Both directions, for every reply |
| 9 | A deadline runs from arrival, and ends no case early | `missed_deadline` against the client's clock; no latency more than 2 s over the deadline |
| 10 | The same bytes give the same case. Other bytes, an older time and a time far ahead are refused | Every submission |
| 11 | Of two concurrent corrections one is accepted; a bare time never gives a replaced revision | Every submission, and every read by bare time |
| 12 | A withdrawal ends a pending case, is refused for a published one, and admits another table | Every withdrawal; 7, 8, 10 |
| 13 | Only a published forecast affects the next solve; a correction starts from the same state as the result that it replaces | Generator outputs in each `initial_state.parquet` against the previous time's last revision |
| 14 | Nothing expires before its retention period, `latest` never expires, and an expired file gives 410 | Every read, against the client's clock |
| 15 | A wrong clock on a minority deletes nothing, ends no case early, and changes no flag or timestamp; health names the host | 1, 8, 9, 10, 14 during clock errors; `received_at` within 2 s; health replies |
| 16 | Without a majority nothing is accepted or published, `latest` gives 503, and finished cases stay readable | Replies during those faults |
| 17 | A replica with an old or empty disk catches up before it votes or answers; a replaced leader changes nothing | 1, 2, 5, 7 with such disks, partitions and pauses |
| 18 | A crashed process restarts while a minority of hosts is down. After power is lost everywhere, 4 of 5 hosts resume by themselves; 2 of 3 do after `cluster resume` | Publications continue; 1, 2 |
| 19 | Forecasts are published throughout a rolling upgrade, and health warns of different builds | Publications and health replies |
| 20 | A fault gives a documented error, never 500 | Every status code |
| 21 | A deleted grid is gone, and one added under its name starts empty; tokens have scopes; a revoked token is refused at once | A script on one machine, without faults |

## The workload

Two client machines record every request with its start, end and reply. Their clocks are assumed to agree within 0.1 s.

- One submits the real day (`python -m testbed.real_day.grid DIR --feeders 200 --case case2312_goc --forecasts`: 2,312
  buses, 256,640 nodes), each forecast as soon as the previous one has ended. Of its times, 6% get a deadline near the
  solve time, 7.5% a withdrawal that races with publication, and 7.5% two concurrent corrections. Retention is one
  day, and one hour for node voltages, so any 410 is a violation.
- The other submits a generated 6-feeder grid at the present time, with twice those shares, and with pairs of
  infeasible tables. Its retention is 90 s, and 45 s for node voltages.
- Both also send repeated, conflicting, old and future submissions. On each, 15 connections per gateway (45 in run 2) read `latest`,
  cases, tables, feeders and files with pauses of 20 ms, and one long poll per grid and gateway waits for changes.

Garbage collection runs every 15 s with a grace period of 120 s; other settings are the defaults. etcd is 3.5.30.

## The runs

Each host is a 6-core virtual machine with five workers. Power loss drops unsynced writes.

- **Run 1, five hosts and replicas.** Power loss on single hosts; a partition of two hosts, and a one-way partition; two
  clocks 400 days ahead while a third host is down, then one ahead and one 30 days behind, with a restart on the wrong
  clock; a pause; a silent dead host while etcd, storage, a gateway, workers and both other coordinators are killed, then
  a second dead host and another etcd and storage crash; an old disk; an empty disk; no majority for 18 s; power lost
  everywhere, with four hosts returning; a rolling upgrade of those four.
- **Run 2, three hosts and replicas.** Each coordinator's clock 400 days ahead in turn; one host dead while another's
  clock is wrong and its etcd member, coordinator and gateway are killed; a partition; power lost everywhere, with two
  hosts returning and `cluster resume` 22 s after the loss; a rolling upgrade of all three.

The upgrade is to a copy of the same source with another version and build digest, compiled beforehand.

| | Run 1 | Run 2 |
|---|---|---|
| Commit | 6cb06ca | 9f641c5 |
| Duration; requests | 486 s; 772,858 | 280 s; 732,676 |
| Of those, 503; no reply; 500 | 840; 49,690; 0 | 195; 50,386; 0 |
| **Violations** | **0** | **25 results kept too long** (finding 1); none of any other promise |
| Real day covered | 00:00 to 17:25 | 00:00 to 09:05 |
| Real day: published, of which revisions above 0 | 216, 25 | 115, 10 |
| Withdrawn; missed a deliberately short deadline; failed | 12; 7; 0 | 3; 2; 0 |
| Median latency | 1.6 s | 1.7 s |
| Passed `tdopf verify` of 9f641c5, of the results sampled | 41 of 41 | 50 of 50 |
| Small grid: published; failed, all from infeasible tables | 254; 52 | 157; 16 |
| Stale replies of `latest`; 410 replies | 26,245; 10,922 | 13,269; 5,810 |
| Rounds in the audit logs | 2,275 | 2,566 |
| Published results whose last round is not in those logs | 346 of 470 | 115 of 272 |

The longest times between two publications of the real day, as first seen by any client. They include the solve, the
submitter's own timeouts of 3 to 5 s, and any case in between that was withdrawn or given a short deadline.

| Situation | Run 1 | Run 2 |
|---|---|---|
| Median | 1.7 s | 1.8 s |
| A minority has failed | 8.3 s | 4.8 s |
| Rolling upgrade | 13.6 s, with a fifth host dead | 7.9 s |
| No majority for 18 s | 32.3 s | |
| Power lost everywhere | 19.7 s, with hosts started after 5 s | 32.4 s, with `resume` after 22 s |

Without a majority, `latest` gave only 503, while files of finished cases were served, apart from two 503 replies. A
solve of the real day was cold only at the start, after power was lost everywhere, and once in each upgrade.

## Does the checker detect a wrong record?

Fourteen corruptions were applied to each run's record, and all were reported: the previous result as `latest`, a replaced
revision under a bare time, a changed file, a mixed digest, a missed case published, a lost file, a false `stale`, `stale`
never set, an early expiry of a deadline, a second table accepted, an early 410, another ramp origin, a reply of an old
round, and a 500. Promises 16, 18 and 19, and the health replies, were read from a timeline instead.

## Findings

No run gave a wrong answer or lost data. Nothing below is fixed in the code.

1. **Results that end while no majority agrees on the time outlive their retention period.** In run 2, one host was down
   for 31 s while another was 400 days ahead. The 25 results of the small grid from that window were still served at the
   end, about two minutes past their 90 s; all others expired on time. By the documented rule, their stored upper bound is
   the wrong clock's time, so they would stay for 400 more days. The manual now says so. A fix would lower that bound to
   the present one once a majority agrees again.
2. **Deleted blobs are probably copied back.** Eleven seconds after a collection of 3,094 blobs in run 1, health reported 1,797
   to 2,536 blobs to repair on three of four storage nodes. The fourth had restarted within the grace period, so it
   deletes nothing, and repair does not know that a blob was deleted. That cause was read from the code, not confirmed. The space
   would then be freed only by a later collection.
3. **Service resumed about 9 s after the 18 s partition had healed,** and the next publication took 4 s more.
4. **A gateway returns 10 to 20 s after its host's supervisor starts,** even with the solver compiled.

One fault in run 1 was the procedure's. The old disk was copied into place without a sync, so the later power loss left
that host's `cluster.toml` unreadable, and it stayed down during the upgrade. Run 2 has an upgrade with every host up.

## Not covered

- Commits after 9f641c5. Run 1's faults on five hosts, the old and empty disks among them, were not repeated on it.
- The rounds missing from the audit logs, which are not fsynced and were on the disks that lost power or were replaced.
  Promise 4 also rests on the coordinator's own account.
- Deletion of blobs under a wrong clock, beyond four collections early in run 2, three of them with a clock 400 days
  ahead, which deleted nothing. Collection waits until a majority of storage nodes has run for the grace period.
- Studies, replays, model versions, backup and restore, host replacement, `acknowledge-loss`, a full disk, corrupt blobs,
  the two-interval staleness rule, bit-identical results under faults, and single feeders that start cold.
- An upgrade that changes a protocol or format, more than 200 feeders, and relays. There are no replica groups.

# The independent audit

The promises below come from the requirements, the interface and the manual, not from the implementation. The checker
(`tests/support/history/`, run by `python -m benchmarks.history`) was written from them, the API's reply types and the
audit log's format. The coordinator's, catalog's and storage client's logic was read only afterwards, to plant bugs.

## The promises

| # | Promise | Check |
|---|---|---|
| 1 | A saved result survives the loss of any minority, and always reads back the same bytes | `durability` |
| 2 | So does an acknowledged forecast, and it reaches a final status | `durability`, `acceptance` |
| 3 | A published result passes the release check against the table that was submitted | `verification` |
| 4 | A master step uses only replies with its exact tag, one per feeder | `tags` |
| 5 | A result's rounds are in the audit log | `tags` |
| 6 | Results appear in forecast order, and `latest` is linearizable over all gateways and clients | `latest_order` |
| 7 | A gateway that is cut off gives an error, never an older `latest` | `latest_order`; each reader keeps to one gateway |
| 8 | A result is visible whole or not at all, and never mixes two solves | `durability`, `summaries`, `verification` |
| 9 | A final status never changes, so a case that ended unpublished is never published | `final_status` |
| 10 | `latest` is stale after a newer case fails or expires, and not while one is solving in time | `stale_flag` |
| 11 | The deadline runs from arrival, and clock skew moves it by at most about 2 s in a process that was in contact with etcd at acceptance | `deadlines` |
| 12 | The same bytes give the same case; other bytes, or an older time, are refused | `acceptance` |
| 13 | Without a majority nothing is accepted or published, and nothing acknowledged is lost | `majority`, `durability` |
| 14 | A replica with an old or empty disk catches up before it votes or answers | all of the above, with such disks |
| 15 | Objectives under faults are within 1e-6 of the fault-free ones | `objective` |
| 16 | A fault gives a documented error, never 500 | `status_codes` |
| 17 | A minority's failure costs time only; a replaced leader changes nothing | publication gaps, failure reasons; 4, 6, 9 |
| 18 | With deferred steps (400 feeders or more) a solve never ends on a predicted reply, and standbys still replay it | 3, 4, 15 on a 420-feeder grid; bit-identical objectives at full scale |
| 19 | A case that pauses for a priority forecast still ends within its deadline | 2, 11 on two grids that share the workers |
| 20 | Idle coordinators and gateways, which wait for events, miss no forecast | single forecasts of a third grid |
| 21 | A repeated bundle makes no version, and any other becomes the model, on either gateway | version numbers and digests of the third grid |
| 22 | The import cache never changes a result, whatever the file times, damage or concurrent commands | result digests against `--no-cache` |
| 23 | A change of the workers moves no feeder in the first 5 s of a solve; hedging waits for a worker that is computing | not visible to clients; only their effects are checked, by 3, 4, 15 and the cold feeders |

This record does not check that studies and failed cases leave warm starts unchanged, that results are bit-identical
under faults, that no feeder starts cold, retention, access control, the two-interval staleness rule (no run is that
long), a full disk, the refusal after etcd loses data, reads with a majority of etcd members but not of storage nodes,
or that an earlier release's data directory opens. Promise 4 rests on the coordinator's own log: a worker that labelled
an old state with a new tag would show only in checks 3 and 15. So would setpoints released from a state other than the
one that the master converged with.

## The workload

Three submitters race for consecutive forecast times with 12 tables of a 60-bus, 24-feeder grid. 15% of the deadlines
are between 0.05 and 1 s, around the solve time, so that expiry races with publication. 3% of the tables are infeasible,
10% reuse a recent time, and 25% are sent twice. Four readers poll `latest`, statuses and files. At the end every case,
table and file is read back, and every published result is verified from the downloaded bytes.

## Does the checker detect bugs?

`tests/history/test_checker.py` plants three in the processes of a real cluster, and each is reported: one reply of an
earlier round accepted (`tags`), a write acknowledged by one replica of three (`majority`), and a gateway that caches
`latest` (`latest_order`). Thirteen corruptions of a correct history cover the other checks.
`tests/history/test_campaign.py` kills and pauses every role under load, and then kills every process, in about 50 s.

## Campaigns on separate machines

Five 4-core virtual machines with two workers each: three hold etcd and storage, two the coordinators and gateways. The
clients run on a sixth. A run has 20 faults in 275 s, on a fixed schedule; the seed draws the machine for most of them.
They are power loss (unsynced writes dropped), SIGKILL, pauses, one-way and two-way partitions, 20% packet loss,
duplication and reordering, a disk of 20 IOPS, clocks 40 s ahead and behind, an empty disk, an old disk, no majority for
10 s, and power lost everywhere for 8 s. The audit logs are kept on a disk that the power loss leaves intact.

| Commit, seed | 3280ed6, 1 | 2670c7f, 2 | e88d13c, 3 | ebe267e, 4 |
|---|---|---|---|---|
| **Violations** | **0** | **0** | **0** | **0** |
| Requests | 31,714 | 31,524 | 27,966 | 32,443 |
| Published and verified, of which 12 before the faults | 326 | 361 | 313 | 370 |
| Superseded; missed deadline; failed, all as infeasible | 149; 48; 6 | 130; 42; 8 | 124; 48; 8 | 140; 47; 9 |
| Reads of `latest`; stale ones | 8,691; 1,605 | 8,855; 1,541 | 7,070; 1,506 | 8,810; 1,691 |
| Rounds; stale replies discarded | 10,078; 222 | over 7,269; at least 78 | 7,146; 116 | 8,710; 103 |
| Leader epochs | 8 | 8 | 7 | 9 |
| Largest relative objective error | 2.7e-8 | 1.2e-7 | 1.0e-7 | 3.9e-8 |
| Longest time without a publication: a minority failed | 5.4 s | 7.6 s | 5.8 s | 7.4 s |
| No majority for 10 s | 14.9 s | 14.1 s | 15.0 s | 14.4 s |
| Power lost everywhere for 8 s | 20.1 s | 19.0 s | 21.3 s | 21.4 s |

The first check of the second run reported 39 results with no rounds in the audit log. The fault was in the procedure:
the logs had been copied about 20 s before the load ended. With the complete logs, the same history passes unchanged.

The fourth run follows the fixes below, the review of the structure and the tighter stopping test. Its results' counters
were also read, separately from the checker:

- Four of the 370 results had cold feeders. All 24 were cold in the first solve, and in the first after power was lost
  everywhere. One was cold during each of the two partitions that cut off two machines at once, which can remove both
  copies of a feeder. None was cold during a fault of a single machine.
- One solve restarted with `no replica is left of 2 feeders` while the only fault was 5% packet loss, with duplication
  and reordering, on one machine. It was published 1.2 s after arrival, with no cold feeder. The probable cause, not
  confirmed, is the documented interval after a publication in which a warm start has one copy.
- No request received 503, and 6,280 received no reply. For promises 7 and 13, the run therefore shows that a gateway
  without a majority gives no wrong reply, but not that it answers 503. The recorder's timeout, 3 s, is shorter than
  the etcd client's default of 5 s.

## Campaigns with deferred steps

The same machines, workload and kinds of fault, for 375 s. Added faults: one worker killed, one paused, and a replica's
machine destroyed and replaced by an empty one. Two grids share the cluster, each with its own clients: 24 feeders on 60
buses, and 420 feeders on 2,100 buses. Pairs are 24 feeders / 420 feeders.

| Commit, seed | cc6642e, 5 | cc6642e, 6 | a2a8901, 7 |
|---|---|---|---|
| Priority | 24 feeders | 420 feeders; with relays | 420 feeders; the other's switched about every 4 s |
| **Violations** | **0 / 0** | **0 / 0** | **0 / 0** |
| Requests | 43,513 / 40,771 | 36,784 / 38,209 | 39,516 / 40,233 |
| Of those, 503; no reply | 378; 6,511 | 172; 5,498 | 44; 6,186 |
| Published and verified, of which 12 before the faults | 604 / 116 | 50 / 343 | 276 / 341 |
| Superseded | 152 / 470 | 465 / 240 | 379 / 271 |
| Missed deadline | 48 / 63 | 61 / 70 | 63 / 68 |
| Failed, all as infeasible | 27 / 2 | 0 / 16 | 7 / 9 |
| Reads of `latest` | 13,999 / 14,194 | 12,558 / 12,307 | 13,452 / 13,213 |
| Rounds | 14,476 / 2,459 | 1,454 / 6,546 | 6,691 / 6,013 |
| Stale replies discarded | 259 / 26 | 56 / 144 | 239 / 154 |
| Largest relative objective error | 7.0e-8 / 1.1e-7 | 6.5e-8 / 1.1e-7 | 7.0e-8 / 1.4e-7 |
| Priority grid's longest time without a publication: a minority failed | under 5 s | 7.0 s | 6.0 s |
| No majority for 10 s; power lost everywhere for 8 s | 14.7 s; 16.9 s | 15.1 s; 17.2 s | 15.3 s; 16.7 s |
| A replica lost for 8 s, about 40 s after another's replacement | 12.3 s | 14.3 s | under 5 s |
| Longest time without a publication for the other grid | 22.1 s | 45.2 s | 16.4 s |

Feeders started cold only in the first solve, after power was lost everywhere, and in the partition that cut off two
machines at once.

Promises 20 and 21 were checked in runs 6 and 7 by a separate client. It added one of two directories at random through
a random gateway, and then solved one forecast. All 127 additions, 61 of them repeats, gave the expected version number
and digest, and all 127 forecasts were published on that model. In run 5 this client stopped at its start, because its
two directories were the same model (finding 7).

Promise 22 was checked on one machine. `tdopf solve` gave the digest of `--no-cache` with two concurrent commands, after
a command was killed while it wrote entries, with truncated and overwritten entries, and after a model was edited with
its size and time preserved. A cache directory of mode 755 gave the warning.

## The replaced replay test

7e673f4 replaced `test_simulation_detects_a_standby_that_skips_the_replay`. **The old test was wrong, and its
replacement was weaker in two ways; it has been strengthened.**

- The old test required seed 0 to detect the planted bug, which depends on message timing. Just before 7e673f4, 43 of 45
  seeds detect it, and seed 0 is one of the other two. At cc6642e all 45 do. The simulation checks every reply that the
  master receives against a hash of its state, so a miss means that no corrupted reply was used.
- The replacement required 12 of 15 seeds. No run had to detect the bug, and any other assertion failure counted as a
  tolerated miss, where the old test failed.
- Now a scripted failover must detect it for each of five seeds, and the 15 campaigns fail on any other assertion. Both
  pass at cc6642e and just before 7e673f4.

## Findings

The first five are from the [full-scale runs](several-machines.md); none is a wrong answer or a loss of data.

1. **A cold forecast did not converge** at 2670c7f: seed 702, forecast 0, after 185 iterations. Forecast 3 took 78
   iterations warm, and at e88d13c forecast 1 took 79 cold.
2. **Many workers joining at once overload the storage nodes.** Loading a grid onto 976 workers gave about 300 read
   timeouts and then finished. Scaling from 4 to 988 workers (2670c7f) was worse: after 107 s only 130 of 2,400 feeders
   had a standby, one storage node did not answer its status probe, and the leader had lost its lease. Nothing
   bounded the concurrent loads, and each slow read was hedged to every replica. d4cfe92 allows 64 assignments at once
   (`tests/coordinator/test_replicator.py`). This run has not been repeated since; the fourth campaign has 10 workers.
3. **A leader lost its lease with no fault,** once, with 976 workers at 2670c7f, which cost that case 10 s. The probable
   cause is a quadratic loop in a hedged release round: 0.58 s of the event loop in isolation, 0.014 s since b91b022. It
   did not recur in 11 solves afterwards.
4. **A remote node that failed to start** was reported with the path of a log that does not exist. Fixed, with a test.
5. `tdopf cluster status` takes 9 s for 1,002 nodes.
6. **A newly installed host's storage node waits for the solver to compile,** 47 s in run 5, although its etcd member
   rejoined within a second. Losing another replica meanwhile leaves no storage majority: that is run 5's 12.3 s, and
   probably run 6's 14.3 s. The manual says to wait for `ready`. The coordinator logged those failed writes as
   `no replica is left of 33 feeders`, which names the wrong cause. Not fixed.
7. **The manual's example of a new model version made none.** It changed a default in `grid.toml` that a generated
   `feeders.csv` overrides. Fixed.

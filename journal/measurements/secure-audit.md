# The audit of a secure grid under faults

An auditor that had written none of the product's code listed what the requirements and `docs/` promise, and read the code behind the
promises of N-1 security, look-ahead, live state, contributions, named tokens, replays and series. It then recorded clients' requests during faults.
The [earlier audits](fault-audit.md) and the [campaigns in CI](history-campaign.md) had no grid with those features.

    python -m benchmarks.history_campaign OUTPUT_DIR --secure 200 --seed 1 [--sites] [--part 0] [--fault NAME ...]

## Promises

Every rule of the earlier campaigns applies too: durability, identical reads, the order of `latest`, final statuses, deadlines, `stale`, the tags of all rounds,
revoked tokens, long polls, equal results within a batch, and a restored backup. These rules are new, and `test_secure_rules.py` plants 39 violations of them.

| Promise | Check on the record |
|---|---|
| A result and its N-1 report are saved together | Any gateway that shows a result gives its complete report, with the values of its own tables. Those list each selected outage once, and agree with `security` |
| Only verified results are published | Every downloaded result and study passes `tdopf verify`, which screens it again |
| Only a published forecast affects the next one | Its initial state has exactly the outputs and device settings of the last revision of the preceding published time |
| Ramp and move limits hold between publications | Recomputed from both results' tables, the measurements, and the count of intervals between them. `tdopf verify` trusts the initial state, and this does not |
| Energy is carried | Each battery's energy is recomputed from its last setpoint and its efficiency. It covers the new setpoint and the reserve award |
| Reserves and interfaces hold | The awards fit the headroom, and meet the forecast's requirement or are reported short. The flow is within the forecast's limit |
| Shed load is stated | The table, the summary and the case agree, and the result is `degraded` |
| A plan never loses an interval | Each failed forecast is replayed without its advisory rows, and fails again. None misses a deadline of 600 s, or ends with an internal error or a failed release check |
| A result has its plan, or says why not | `look_ahead_minutes`, the warning and `plan.parquet` agree |
| An operator's rows are merged, unless its token is revoked | The status in its setpoints, and its PV systems' output |
| A replay repeats its case | The same bytes of the initial state. The cost agrees to 1e-4, or to 1e-2 if a device is rounded differently |
| A study starts from `latest` | Its state is that of a result that was `latest` while it was pending |
| A series has each published time once | With the newest revision that any client had seen, and that result's value |

## Method

The grid is generated, with six feeders. It has ramp limits, a transmission battery, a reserve zone, an interface, discrete controls, emergency limits,
`[shortage]` and `[security]`. Each forecast has two advisory intervals, and at random the measurements, trips and tighter limits that follow from the last result.
With 200 buses, its plans are screened after publication, as at full scale.

The loop repeats a merged contribution, a correction, a deadline near the solve time, a withdrawn, superseded or infeasible forecast, and a contribution whose token is
revoked. Replays, studies, batches, backups and garbage collections run beside it, and each gateway has readers of `latest`, files, reports, series and an operator's long poll.

The hosts are network namespaces on one machine. The faults are those of CI, a host's silent loss, and `disturb_nodes`: 14 kills and pauses of single nodes of every role.
A minority's fault lasts until a forecast has been submitted and published within it.

The first design had three grids, with random submitters. Their forecasts starved the studies, and one fault took over four minutes.
Even one grid needs 11 minutes on four busy cores for all ten faults, and about four on idle ones, so CI has only the planted violations and one cycle without faults.

## Finds

| Find | Found by | Outcome |
|---|---|---|
| Any merged contribution switched off its feeder's move limits for a next forecast that failed. One was published with a move of 9 tap steps, where 1 was permitted | Reading bea2f382, then a directed test | 9ab465cb. The rule about moves was added afterwards |
| Two exclusions of contributions counted as interruptions, which drop the plan | Reading | 9ab465cb |
| A batch's study that was interrupted twice lost its plan, so equal tables cost 9,609 and 9,524 $/h | Reading, then a directed test | 837bb712. That test then gave equal results |
| The guarantees said that results under faults agree within the solver's tolerance, and that a failed case leaves every warm start unchanged. Neither holds for a plan | Reading | The guarantees now say so |
| On two of three grids with 200 buses (seeds 302 and 305), the N-1 passes took about 190 iterations in most intervals, against 27-46 in the warm ones of the third. In the case that was examined, two outages bound, and one branch had a priced overload. 791859b1 does the same | The loop without a cluster | Open, and a [known issue](../../README.md#results-that-could-be-better). It has no test |

No record had a violation of these rules, once two mistakes in the new checks were corrected: the plan's rows hid the initial state's, and a replay may round devices differently.

## The halves of the partition campaigns

With seed 1, the whole campaign erased a host's disks first, and seven faults followed. The split made the erasure the last fault of its half, so no majority in CI depended on the
refilled disks during a further fault. The two plain runs below have that sequence, and [each half now has it](../bugs/no-fault-after-a-refill.md).

## Results

The final runs had the source of d320f001, the last fix, and seeds that no earlier campaign had used. Up to eight ran at once on one machine of 32 cores.
**None had a violation or a gap in its coverage.** A fault is one entry of the scenario; the six `disturb_nodes` among them are 84 kills and pauses.

| Seed | Buses | Hosts | Faults | Requests | Published forecasts; studies |
|---|---|---|---|---|---|
| 94001 | 200 | 3 | 5: `--part 0` | 3,998 | 16; 8 |
| 94002 | 200 | 3 | 5: `--part 1` | 6,636 | 20; 12 |
| 94003 | 30 | Sites | 4: a site erased, the other isolated, all hosts killed, `disturb_nodes` | 6,525 | 15; 9 |
| 94004 | 60 | Sites | 4: a site isolated, the other erased, all hosts isolated, a host paused | 5,086 | 15; 8 |
| 94005 | 30 | 5 | 1: `--slow disk` | 1,690 | 7; 4 |
| 94006 | 30 | 3 | 1: `--slow link` | 954 | 6; 3 |
| 94009 | 200 | 3 | All 10 | 13,294 | 34; 27 |
| 94010 | 30 | 3 | All 10 | 12,604 | 48; 23 |
| 94011 | 200 | Sites | 5: `--part 0` | 5,213 | 16; 7 |
| 94012 | 60 | Sites | 5: `--part 1` | 9,886 | 28; 15 |
| 94013 | 60 | 3 | All 10 | 10,033 | 44; 27 |
| **Secure, in all** | | | **60** | **75,919** | **249; 143** |
| 94007 | Plain workloads | 3 | 4: a host erased, another isolated, all killed, one paused | 41,076 | 455; 28 |
| 94008 | Plain workloads | Sites | 3: a site erased, the other isolated, all hosts killed | 29,959 | 255; 20 |

| In the secure runs | Count |
|---|---|
| Requests without a response, as to a lost gateway; with status 500 | 11,019; 0 |
| Results whose ramps, moves and energy were checked against their predecessor; across skipped intervals | 238; 64 |
| Results with a binding outage; a priced overload after one; a binding interface | 107; 44; 56 |
| Results with shed load; a reserve shortfall; merged contributions | 33; 20; 118 |
| Results without their plan, because it was late; because of two interruptions | 11; 2 |
| Failed forecasts with a deliberate surplus; with an interface limit, which failed without their plans too | 8; 5 |
| Missed deadlines, all of them deliberately short | 17 |
| Published replays; reports read; series read; backups | 38; 3,692; 3,696; 446 |

Earlier runs, with no violation either:

| Commit | Run | Requests | Faults | Published forecasts; studies |
|---|---|---|---|---|
| cf34b458 | 30 buses, seed 7 | 14,263 | 4 | 36; 12 |
| e8760baa | 200 buses, seed 308 | 13,597 | 10 | 31; 19 |
| 12b0ed2e | A rolling upgrade of three hosts from 7f6e97a7, after which the grid was added again as a secure one | 4,272 | 3 restarts | 32 |

While the hosts were upgraded, no forecast failed or took over 8 s. Ramp origins and device settings were continuous across it and across the new model version, and the earlier files read the same. Its script is not in the repository.

## Not checked

- Full scale, real machines, and faults that namespaces cannot give: a power loss that drops unsynced writes, and packet loss.
- Old disks, several storage groups, retention and new model versions on a secure grid under faults, and several secure grids at once.
- That a result is optimal, and the N-1 power flows by an outside solver. `tdopf verify` is the product's own check.
- That a plan never costs a tight deadline. The record cannot show whether the case would have been in time without it.
- Switching within feeders, withdrawn contributions, and named tokens with other actions than `read` and `contribute`.

# Upgrading one host at a time, and a worker that raises

## Versions

**Problem.** Messages had no version, so an upgrade stopped every host. Two kinds of call differ. Storage and supervisor
calls must work between versions, or a majority is lost. A solve's rows must not: a standby with another solver would
replay the log to another state, and a changed column is read without any error.

| Option for the calls of a solve | Why not |
|---|---|
| A solver version number | Someone must remember it at every change of a kernel, a constant or a column |
| A build field in each request | The request is decoded first, and its types may have changed |
| **A digest of the source in each method's name** (58a4d12) | Chosen. A worker that restarts with another build between two heartbeats refuses the call unread |

The digest covers the whole package. A change of the CLI alone therefore costs one cold solve at the handover, which is
cheaper than a list of modules that can be wrong. It does not cover NumPy, Numba or the processor: hosts that differ in
those for good would split the cluster for good. There, the check at finalization and the release check still apply.

A leader uses only the workers of its build, and resigns between cases when a live coordinator's build has more. Without
that, dedicated coordinator hosts that were upgraded last would have no worker left. Passing feeder warm starts to the new
build would need a compatible call, to save one cold solve of about 6 s per upgrade.

The other calls have `PROTOCOL_VERSION`, by ALPN, which costs no round trip. A test compares their types with a recorded
copy. The upgrade test copies the package, and changes the protocol version, the order of the reply's columns and the tag
of the master's warm start. It then restarts three hosts in turn, and all seven forecasts must be published.

## Errors

**Problem.** Every exception in a feeder was taken as deterministic. With `MemoryError` on one worker of six, three of
three cases failed although the standbys were healthy.

Now (f2dfd89) the worker gets no more of the case's requests, and drops the feeder's state, which the exception may have
left half changed. The same message from a second worker fails the case. Two workers that both lack memory would give the
same message, so `MemoryError` and `OSError` fail it only when every worker has raised something. A demotion for errors
may take half of the workers, against a quarter for slowness: with a quarter, a cluster of three could demote none.

## Dropping protocol 1

7f6e97a7 speaks protocol 2, so eead0178 removed protocol 1 and the fallbacks for calls that only earlier hosts lack. Three hosts of 7f6e97a7 itself were then upgraded in turn, with a forecast after each.
The catalog's checks for directory version 4 stay: a forgotten host of version 3 can no longer call a node, but can still write to etcd.

Refusing the previous protocol whenever every host has the present directory version was a wrong simplification. A release may change the protocol without that version, and its first upgraded storage nodes then refused all other hosts.

## Every visible change after 09ab128

### Changes to grids and forecasts

| Change | What to do |
|---|---|
| A CSV row that an unquoted `1,5` lengthens, a quotation that is not closed or includes later rows, and a table without line breaks are refused | Correct the row that the error names. Write a note on one line if one of its lines reads like a row |
| A data row above a table's header is refused instead of ignored | Move the header to the top |
| A source's `q_mvar` of 0 no longer hides the `scale` of its class | To exempt the source, give it `scale` 1 |
| A forecast that gives load to a de-energised bus without load in the model is refused | Drop the row, or close a branch |
| Energising a bus returns every element at it that the model has in service | Give `in_service=false` for those that stay out |
| A new generator ramps from 0. A case fails if a ramp origin is uncertain, as after renaming running units or exchanging the offers of unnamed ones | Give `measured_p_mw` in the first forecast of that model version |
| A forecast cannot raise a feeder generator above its `kW`, or `kW` × `GenMult`, also in a stored grid | If `kW` is a dispatch below the rating, state the rating |
| Storage with `%kWRated=0` has its full power, as in the engine, also in stored grids | To block a unit, disable it |
| A wye DER whose floating neutral only constant-power loads share is refused. So is a wye load whose floating neutral is unstable. A result with an unstable neutral fails the release check | Set `conn=delta` |
| The release check refuses a load of model 3, 4 or 6 without a power flow on either side of its jump (`load_jump`), and a feeder on the unstable branch of its PV curve (`voltage_stability`). Both were published | Move the load's `vminpu` or `vmaxpu` outside the voltage limits; correct the feeder's load, or lower its DERs' available power |
| With `[emergency_limits]`, a limit that was held above its price can be exceeded, so a result that was ordinary can be degraded | To hold it, raise `voltage_price_per_pu_h` or `overload_price_per_mvah` |
| Without `Set VoltageBases`, a default base of the engine that fits no equipment yields to the winding's rating, so per-unit voltages can change | State the bases |
| Properties after a named value in quotes or brackets, a space and a comma (`kvs=[1 2] , xhl=3`) are ignored, as in the engine. Such an `Open` or `Close`, or one with another empty parameter, is refused | Remove the space before the comma, or the empty parameter |
| `~` after `Remove`, `Reconductor` or `Save` is refused | Use `Edit` |
| `~` after `like=X` edits `X`, as in the engine. It edited the copy | Put the copy's properties on its own line, or use `Edit` |
| A grounded reactor's `normamps` is a limit, so a feeder can become infeasible | Correct the rating |
| A controlled capacitor behind an open fuse, recloser, relay or switch has only the setting 0 | Give it no other `setting` |
| A MATPOWER DC line whose losses become negative in reverse flow is refused | Use one line per direction |
| RAW: a repeated load, generator or shunt in service is refused. A generator at a bus of type 1 runs only if the stored state counts its output, and is refused if that state is not solved | Remove the repetition; set `IDE` to 2 |
| RAW branch identifiers lose leading blanks: `L-1-2- 1` is `L-1-2-1`. A generator keeps its identifier `B10-G 1`, and also has the name `B10-G1` | Change the identifiers of branches in forecasts |
| CGMES [refuses more](../../docs/reference/raw-and-cgmes.md#cgmes): a limit on a closed bus coupler, or one that an injection without a series branch can exceed; reversed limits; two values of one property; difference models; a transformer off its neutral step at a shared boundary point | Correct what the error names |
| CGMES: a forecast above the permanent limit of a load's or fixed injection's terminal is refused, as is a model whose HVDC schedule exceeds a DC terminal's. A generator's available power ends at its terminal's limit | Correct the value or the limit |
| CGMES: an SSH entry without a mandatory property, such as `q`, is refused. It was read as 0 MW or at its normal position | Add the property |
| A forecast that schedules a machine beyond its capability curve is refused. Available power above the model's maximum ends with the curve, and does not raise the maximum of a unit with several machines | Correct the value or the curve |
| Bus numbers from 1,000,001 can change. `bus.*` omits star points and boundary points, and `gen.*` does not scale a fixed injection | Check `tdopf grid elements`. Name such an element in its own row |
| CGMES: an asynchronous generator or `EnergySource` is a scheduled generator instead of a negative load | Do not subtract it from its bus's `p_mw` |
| CGMES: a permanent limit of 0 or less allows no flow, so equipment in service that can exceed it is refused | Remove the limits that mean "none" |
| CGMES: an open `Cut` in a connected line is refused, as is a closed one that connects equipment. Both were ignored | Disconnect the line, or model a switch |
| CGMES: a compensator's rating of 0 gives no Q on that side, instead of unlimited Q | Correct the rating |
| CGMES: the listed buses that closed switches join keep all their numbers | Give a load for all of them or none. To widen their voltage limit, give a row for each |
| CGMES: `gen.BUS:K` and `branch.FROM-TO:K` are refused where an open bay or joined buses make `K` [ambiguous](../../docs/reference/operating-limits.md#identifiers-of-generators-and-branches). A branch behind open switches counts as parallel | Use the identifier |
| In a grid directory that is a symbolic link, `..` starts from the link's target | Correct paths that relied on the link's parent |

### Changes for programs and operators

| Change | What to do |
|---|---|
| A gateway that reaches neither an etcd quorum nor a majority of every storage group answers 503, also for health and metrics. One host of three no longer serves saved results, nor do two after one has rebooted or its container has restarted | Retry on another gateway, or start another host |
| A write that a later conflicting one has overtaken gets 503. So does a submission whose time no majority of hosts confirms | Repeat it, if it is still meant |
| A token rotation or a change of retention without any storage majority takes effect, but answers 503 | Repeat it. A rotation's error names the new token |
| A truncated compressed body or a `Content-Range` gets 400, and an encoding other than gzip or deflate 415. A `before` of the wrong kind gets 422 | Correct the request |
| A download whose client stops reading is disconnected after 30 s. Tables, initial states, violations and MATPOWER cases count against `gateway.max_download_bytes` | Read downloads promptly; retry after a 429 |
| Solves with optimized devices or loads of model 3, 4 or 6 [take longer](../measurements/cost-of-the-fixes.md), and a batch's studies start cold | Before upgrading, time a peak forecast with `tdopf solve` of both releases. Add workers, or lengthen the deadlines |
| Repeating `submit --correct` gives the existing correction | To return to an earlier table, name the next revision, as in `--time TIME-r3` |
| `withdraw TIME` gives 409 if the first case has ended and a later revision is not withdrawn | Name the revision, such as `TIME-r0` |
| A batch ID whose studies remain, a batch that is repeated with another deadline, and a replay's `request_id` for another original get 409 | Use a new ID, or the same options |
| The Python client treats a redirect or a proxy's page as an error. A data frame's named index is a column | Give the gateways' own URLs; drop an index that is no data |
| A `Result`, `wait_for_case` and `wait_for_batch` raise `NotFoundError` once their grid is deleted | Get the new grid's result |
| Commands exit with 1 instead of 2 for a grid or case without a result. Python raises `NoResultError`, a `NotFoundError` | Update scripts that match on the status |
| Exports delete the files of another result that an export wrote. `contingencies --output` and a result's `--output` refuse each other's directory | Use one directory for each result and kind |
| The OpenDSS script of a Windows-1252 model keeps its names' bytes | In Python, write it with `errors="surrogateescape"` |
| `devices.parquet` gains `model_setting`, `summary.json` `initial_state_digest`, and the audit log's tag `incarnation`. `nodes.parquet` has no row for an ungrounded capacitor's star point | Select by name |
| `limits.parquet` has `capability_*` instead of `q_*` for a CGMES machine with a curve, and [further kinds of limit](../../docs/reference/results.md#binding-limits). `solve_path` has new stages. Some verdicts of `infeasible` are now `did not converge`, without `violations.parquet` | Update programs that match on them |
| `SolverOptions` has no `holding_tolerance` | Drop it |
| Feeder prices that are not unique are null, as is that of an idle DER at the outer ends of redundant limits | Accept null |
| Model digests change, so `tdopf verify` warns about earlier results. It refuses one in which a unit ran in an island without load | Verify those with 09ab128 |
| Files that a gateway derives from an earlier result can have other bytes: `branches.parquet` gains metadata, and OpenDSS scripts have this release's fixes | Compare their values. The stored files are unchanged |
| `tdopf solve` removes an earlier `--violations` file. With ramp limits, it refuses a `--time` before that of its `--initial-state` | Copy the file; correct the time |
| `tdopf solve --initial-state` refuses a row without a value or with an unknown generator, and an earlier release's result whose fixed device differs from the model | Correct the row; give the device's `setting` in that forecast |
| A grid whose change of retention etcd has lost gets 503. `acknowledge-loss` removes both periods | Set the periods again |
| `acknowledge-loss` takes effect, but answers 503, if it cannot read the grid's case archive while a storage node is down | Repeat it once that node runs |
| `tdopf health` exits with 1 for [more problems](../../docs/reference/monitoring.md#health-checks), such as a missed deadline until the next publication | Check what gates on it |
| An edit of `cluster.toml` has no effect before `cluster apply` or `cluster up`. A change needs a majority of the etcd hosts, also before their first start | Start the hosts, and run `cluster apply` |
| A replica moves only while the others are a ready majority that holds its data | Wait or, after a majority's loss, pass `--accept-data-loss` |
| `cluster up` refuses a used `--port` and another `--replicas`, and exits with 1 if etcd waits for `cluster resume` | Follow its message |
| `cluster resume --accept-data-loss` replaces every token that the storage nodes do not confirm | Give clients the new tokens, or pass `--keep-tokens` if no rotation can have been lost |
| `cluster restore` also replaces a token that you set again after the backup had recorded its rotation | Rotate only to new tokens, or give clients the replacement |
| `cluster restore` refuses an empty newest snapshot if an earlier one has grids | Pass `--snapshot` |
| With several storage groups, `cluster resume --accept-data-loss` from a surviving log needs a majority of each | Start or move their nodes first |
| A host that reaches only one etcd member's client port answers 503. So does `/readyz` without a majority of the etcd hosts' supervisors | Open those ports between all hosts |
| `move-node` refuses a target with under 128 MiB free or without a usable etcd, and waits for an earlier successor to join | Correct what it names |
| `apply` refuses a supervisor's new address if only a minority of the etcd hosts would answer | Restart each host before the next change, and start those that are down |
| The list of grids includes one that etcd has lost, with its `error` and model version 0 | Check `error` first |

## Every visible change after 2ed56e9

### Changes to grids and forecasts

| Change | What to do |
|---|---|
| Voltage limits also apply across each load's and DER's own terminals, and a delta winding's rating applies to its coils. A feeder can become infeasible | Correct the model or its limits, or declare `[emergency_limits]` |
| A wye DER whose only ground was a wye-wye transformer behind a delta is refused | Set `conn=delta` |
| A transformer with `Tap=0` is refused. It could make every solve of its grid fail | Replace that series winding by a `Line` with `switch=yes` |
| Switched capacitors above about 15 kV are optimized, also in a stored grid. They were always held | To keep one fixed, list it in `held_devices` |
| `Set Mode` resets the hour and the controls, as in the engine | Open a line under a fuse or a recloser after that command |
| Stored energy, fuel and a capacitor's `DeadTime` follow the grid's interval | Below five minutes, state a `DeadTime` shorter than the engine's 300 s |
| RAW records that used to vanish are read, so later `gen.N` and `branch.N` can shift | Check `tdopf grid elements`, or use identifiers, which are unchanged |
| RAW records at undefined buses, repeated bus numbers, a branch from a bus to itself, lines with too many fields, a VSC line with two converters of type 2 and an LCC converter without bridges are refused | Correct the line that the error names |
| A CGMES model with a missing profile or a voltage-dependent load is refused, as is a MATPOWER case with DC-grid tables | Add the profile, or remove what the error names |
| A forecast cannot close a RAW transformer with an impedance correction table, or a CGMES branch with a shunt that is open at one end | Close it in the model |

### Changes for programs and operators

| Change | What to do |
|---|---|
| `tdopf verify` imports the grid with the new limits, so it can refuse an earlier result, such as a degraded one with an overloaded delta winding | Verify that result with the release that solved it |
| `measured_p_mw` no longer changes the secondary costs | Verify a result of 2ed56e9 that used it with 2ed56e9 |
| With `[emergency_limits]`, excesses are [priced](../../docs/reference/degraded-results.md) instead of minimized. A limit that is dearer to meet than its price is exceeded, prices include that cost, and the replay of an earlier degraded case gives other setpoints | To hold limits at a higher cost, raise `voltage_price_per_pu_h` and `overload_price_per_mvah` |
| Optimized taps and capacitors can get other positions, also in a replay | To reproduce a result, give its positions as `setting`, with `hold` |
| Studies are logged in `logs/studies+N.log`, and audited in `nodes/studies+N/` | Collect those files too |
| The audit log has the operations `RESTART` and `CONFIRMSTORAGE`, which now ends a case. Its tags have `work_class` | Update programs that match on them |
| In `phase_seconds`, the wait for the storage of node voltages has moved from `verify` to `store` | Compare their sum |
| `SolverOptions` has other and fewer fields | Drop those that [`options.py`](../../src/tdopf/solver/options.py) no longer has |
| Declaring `[emergency_limits]` changes a feasible case's iterations, and its result within the solver's tolerances | Compare values, not digests |
| `cluster restore` omits a damaged file, restores the rest and exits with 1. It exited with 2 and restored nothing | Read `damaged_files` and `omitted_grids` in its `--json` |
| `move-node` refuses a host that already has a replica of that role | Run `cluster add-host` first |
| A gateway that cannot reach etcd answers an unknown token with 503 instead of 401, because the token may be new | Retry on another gateway, as the Python client does |
| `grid delete` needs a majority of one storage group | Retry after a 503 |
| `lost_generation_mw` of an N-1 outage no longer counts DC converters | None |

## Every visible change after 0.1.0

### Changes to grids and forecasts

| Change | What to do |
|---|---|
| The ratings of transformers, regulators and series reactors are [current limits](../../docs/reference/grids.md#ratings), so a feeder with an overloaded transformer is infeasible | Correct the rating, or raise `ampacity_scale`, which multiplies them too |
| The engine's DER defaults count | Set `%CutIn=0 %CutOut=0` on a PV system that produces below 20% of its kVA, and `%IdlingkW=0` on storage without that loss |
| A model with `Balanced=yes`, `ControlMode=GFM`, a storage `%CutIn` or `%CutOut`, `GenDispatcher`, `ESPVLControl`, `Set SeasonRating=yes` or a control character in a name is refused | Remove what the error names |
| A wye-connected DER on a floating neutral, as behind a delta winding, is refused by name. It was solved only if the model was exactly balanced | Set `conn=delta` |
| An element of a Windows-1252 model that was shown as `load.b\xe4ckerei` is `load.bäckerei` | Use the new name |
| [Secondary costs](../../docs/reference/secondary-costs.md) change the objective and prices slightly, and optimized devices move far less | `secondary_cost_scale = 0` gives the old problem |
| A MATPOWER dispatchable load has a constant power factor | To keep it free, set the load's `Pmax` to `-1e-6` |
| A MATPOWER case without `mpc.version` and with fewer than 21 `gen` columns is read as version 1, which has no angle limits | Add `mpc.version = '2'` to keep them |
| A MATPOWER case with `reserves`, `softlims`, `userfcn` or three-phase tables is refused, where they were ignored | Remove the field to solve the case as before |
| `1.250` in a table with semicolons or tabs is refused if nothing shows that the point is its decimal mark. It was read as 1.25 | Write `1250` or `1.2500`. Stored forecasts keep their meaning |
| An extra table column that resembles a new one, such as `rating`, is refused | Rename it. Stored forecasts keep their meaning |
| `ramp_mw` applies per interval of the grid's policy, not per forecast | If forecasts are not five minutes apart, set `tdopf grid policy --interval` |
| A forecast time more than two intervals, and ten minutes, ahead is refused. The limit was an hour | To keep it, set `gateway.max_future_seconds = 3600` |

### Changes for programs and operators

| Change | What to do |
|---|---|
| `tdopf verify` applies the new limits of the grid directory, so it can refuse a result of a model that 0.1.0 imported | Verify such a result of 0.1.0 with 0.1.0, and add the grid again before you verify new ones |
| Results include `initial_state.parquet`, which `tdopf verify` needs | Keep the file with the result |
| `buses.parquet`, `ders.parquet`, `devices.parquet` and `limits.parquet` have further columns at their ends | Select columns by name |
| `price_per_mwh` is null where the optimum does not determine it, such as at an islanded generator. It was an arbitrary number there | Accept null |
| After a correction, a result named by its bare time is the corrected one | Name a result by `Case.result_id` to keep its bytes fixed |
| The reason for an overload reads `above its rating x ampacity_scale` | Update programs that match on it |
| Exported OpenDSS scripts give setpoints to the model's own DERs | Read a DER's power from it, not from `generator.CLASS_NAME_phaseN` |
| The audit log's operation `RELEASE` is `FINALIZE`, and there are no `PROBE` rounds | Update programs that match on them |
| `/readyz` gives 503 while most storage disks are full | Probe `/healthz` for a pool that only serves readers |
| After the loss of a majority of etcd disks, a command replaces the file `nodes/NAME/rejoining` | Run `tdopf cluster resume --accept-data-loss` |
| `cluster init` defaults to 5 replicas on 5 or 6 hosts and to 7 on more, with a coordinator per tolerated failure and one more, and a gateway on every replica host | Pass `--replicas 3` for the old count |
| The coordinator settings `standby_mode = "checkpoint"`, `checkpoint_interval` and `injected_reply_delay_seconds` are gone, and are dropped from an existing `cluster.toml` | Remove them from `--set`. `benchmarks/faults.py` still runs both experiments |

## What earlier models lack

| Version 5 adds | An earlier model |
|---|---|
| The [`[shortage]`](../../docs/reference/shortages.md) table of `grid.toml` | Sheds no load |
| A feeder's open lines and capacitors, and what is behind them | A forecast can open the closed ones. A row for an open one is refused, with the advice to run `grid add` |
| The transmission model's names as it spells them; which RAW and CGMES branches are transformers | Its tables have only generators' and branches' names, in lower case. A branch at ratio 1 between equal voltages counts as a line |
| Its [`[security]`](../../docs/reference/security.md) table | Has no N-1 constraints |
| Limits on the currents of transmission branches and terminals; the ratings B and C | Has a current as its MVA at nominal voltage, and only rating A |
| CGMES tap changers and sections as the archive states them; which positional names switching can redirect | Keeps pypowsybl's values, and accepts those names |

| Version 4 adds | An earlier model |
|---|---|
| Marks of internal buses, scheduled generators, and elements that a forecast cannot return to service | Its star points are found from their transformer legs, and its boundary points from their lines' shunt admittance; the exchange beyond a line without any stays a load. In table versions 1 and 2, `bus.*` applies to every bus |
| Marks of the bus numbers that the import assigned | Those of a RAW or CGMES model from 1,000,001 count as assigned if they are consecutive |
| The limits of CGMES loads' and generators' terminals and of the switches that they share, those of generating units, and the machines' shares of their unit | Its forecasts can exceed those limits, and its shares are fixed |
| The points of CGMES capability curves, compensators' ranges at 1 pu, and `IMAX` of RAW converters | A forecast that leaves the model's range of power or voltage can give them too much reactive power. A curve stays two lines, and the others keep their range at the model's lowest voltage |
| The shunts, loads and sources that end with a CGMES branch's outage, and all numbers of joined buses | Keeps those, and has only the lowest number |
| Which CGMES generators and branches are behind open switches | Has each at a bus of its own, where `gen.BUS:K` and `branch.FROM-TO:K` do not count it |
| `statuses`, in a network with a de-energised bus | Refuses a forecast that energises a branch or DC line of unknown status |
| The full power of storage with `%kWRated=0` | Gets it, unless the unit has neither reactive power nor an idling loss |
| A feeder's floating neutrals | Their stability is not checked, and its OpenDSS exports can reach another power flow |
| A feeder's `AutoTrans` taps, devices under disabled controls, generators beside a `UseActual` shape, switch states, singular capacitors and Windows-1252 spellings | Its OpenDSS exports omit them |

## The keys and fields of each directory version

Directory versions 1 and 2 keep pending studies in the grid's record. Its leader moves them to the study queue. Version 4 adds these
keys and optional fields:

| In | Addition |
|---|---|
| A case; a batch; a grid | `received_before`, `derives_initial_state` and `starts_cold`; `is_expired`; `created_at`, `restored_until`, `retention_version` and `lost_correction_ranges` |
| A feeder in a model's manifest | `warnings` |
| A token's record | A checksum and `retired_digests`. The record exists from a gateway's first start |
| The [catalog's keys](../../docs/design/architecture.md#the-catalog) | `last-writes/KIND/BUCKET`, `study-admissions/GRID/batch`, `collection-start`, `history-id` and `quarantine`. A key under `batch-statuses/` holds its study's label |
| etcd, outside the catalog | Keys under `etcd/`, which belong to the supervisors |
| The storage nodes' marks | `#token:SCOPE/GENERATION`, `#retention:GRID:INCARNATION/VERSION`, `#correction:GRID:INCARNATION/MICROSECONDS` and `#restoration:GRID:INCARNATION/1`, with the value 0, which earlier releases ignore. A node keeps the highest of each |
| A stripe of node voltages | The suffix `GRID/CASE/SOLVE`, which no extent covers, so that no two cases share a stripe |
| A backup's snapshot | `lost_blobs` |

Version 5 adds these:

| In | Addition |
|---|---|
| etcd, and a backup | `named-tokens/`, `changes/` and `contributions/`, and the counter `#token:named`. Earlier releases ignore them |
| A case record | `submitted_by`. With contributions, which need every host upgraded: `submitted_forecast`, `contributions`, their counts and `restarted_at` |
| A host's directory | `machine/`, with [the machines' generations](../../docs/design/etcd-safety.md#two-machines-of-one-host); `abstains` in `config-vote.json`. The tokens in `secrets/tokens.json` are empty until the gateways have created them |
| The [catalog's keys](../../docs/design/architecture.md#the-catalog) | `writes/` and `case-writes/`, which replace `last-writes/`; `reimports/GRID` |
| A case | `table_version` 4; `unserved_mw`, `penalty_cost`, `shedding_description` and `security` |
| A model's manifest | `bundle` and `build` |
| `ders.parquet` and the initial state | `stored_kwh`. A result has it only once every host is upgraded, so stored energy is carried over from then on |

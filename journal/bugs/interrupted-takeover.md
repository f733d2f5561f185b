# An interrupted `take-over` served an older result as fresh, or could not be repeated

**Found by** an independent test of the operator's tools, with signals at chosen steps.

| Symptom | Cause | Fix |
|---|---|---|
| `cluster status` advised `resume`, after which an older `latest` was fresh | Nothing recorded that the grids were not marked yet | `pending-takeover` exists until they are. `status` then advises the repetition, and `resume` refuses |
| Every repetition failed with "key values mismatch" | `host.key` and `host.pem` were replaced one after the other | The host keeps its key, so one file changes. The new authority alone excludes the former hosts. A directory that b9ffad89 left so is repaired |
| A repetition reported a later last write, and fewer losses | Both came from state that the first call had changed | `takeover.json` keeps them until the report is printed |
| `latest` was fresh after `acknowledge-loss` of a lost change of retention | A grid that was behind its marks was not marked | It is marked without that check |
| A missing feeder was not reported | Only the model's manifest was checked | Every blob of the model is |

The last two were leads from reading. Skipping the check for a reachable majority in every repetition would have cured the second too, but left a host that cannot start in between.

**Cost.** The command reads each model's blobs once.

**Tests.** The first of `tests/cluster/supervisor/test_killed_commands.py`, and `test_grid_that_is_behind_its_marks_or_lacks_a_feeder_is_reported_and_stale`.

# An export directory mixed two results

**Found by** independent tests of the clients and of the transmission network.

**Symptom.** `export csv` and `solve --csv` left a degraded result's `violations.csv` beside an ordinary result's tables. `export opendss` left the script of a removed feeder.

**Cause.** The exports only wrote files.

**Fix.** An export downloads everything first. A hidden index records the result's digest and the files, and the export of another result deletes those before it writes.
Deleting every known table name was rejected: it would delete a user's own `limits.csv`, and the tables of an earlier `--table` of the same result.

**Cost.** Files that an earlier release exported have no index, and are only overwritten.

**Tests.** `test_export_replaces_another_results_files_and_nothing_else` and its neighbour in `tests/service/test_command_outputs.py`.

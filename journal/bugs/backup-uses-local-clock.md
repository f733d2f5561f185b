# A backup from a machine with a fast clock ended pending forecasts

**Found by** an independent fault campaign with skewed clocks.

**Symptom.** With its clock 120 s ahead, `cluster backup` committed forecasts under a second old as `missed_deadline`.

**Cause.** It listed the grids as a gateway does, which commits overdue deadlines. A command has no cluster time, so its own
clock counted as exact.

**Fix.** A backup writes nothing to etcd: it compares the records with the high-water marks itself.

**Test.** `test_backup_on_a_machine_with_a_fast_clock_ends_no_case` in `tests/cluster/backup/test_damaged_backup.py`.

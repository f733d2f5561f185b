# Equal forecasts had different objectives in the fault campaigns

**Found by** the partition campaign, once stored energy was carried from case to case.

**Symptom.** The objective of one table rose from 7415.003 to 7418.677 $/h over about 140 cases. The checker allows a relative difference of 1e-6.

**Cause.** The test was wrong. Its generated grid has batteries, which drained, so equal tables were no longer equal problems.

**Fix.** `add_stored_energy` states each battery's initial energy in the tables. Seven consecutive local solves then have the objectives of 7f6e97a7,
within 1e-8 $/h. The rule and its tolerance are unchanged.

**Tests.** The campaigns and `test_checker.py` in `tests/cluster/history/`. `benchmarks.history` submits a grid's own tables, so they must state
`stored_kwh` too.

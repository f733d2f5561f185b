# Three exports ignored a correction

**Found by** an independent test of contributions.

**Symptom.** For a bare time, `export violations` wrote the replaced case's empty table.

**Cause.** They used routes under `forecasts/`.

**Fix.** They select the revision as `results/` does, and name it.

**Test.** `test_exports_of_a_bare_time_follow_corrections`.

**Cost.** The first case needs `-r0`.

# Three cluster tests could fail by timing

**Found by** an audit of the tests under random stalls of their processes. Each test was wrong; no assertion, limit or workload changed.

| Test | Cause | Fix | With the race forced |
|---|---|---|---|
| `test_marks_before_resume.py` | `start_deployment` did not wait for the supervisor of a host without nodes | It waits for every supervisor | 2 of 2 failed, and now pass |
| Two tests of a missed collection in `test_blob_replication.py` | A repair of a blob that was still in transit undid a sweep without a grace period | They wait for a complete repair pass first | 3 of 4 failed; 8 of 8 pass |
| `test_no_pause_starves_the_replication` | Python's garbage collector could destroy the pending tasks of unreferenced workers | It stops those workers | 2 of 2 failed, and now pass |

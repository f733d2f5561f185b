# Disks that studies had filled were never freed

**Found by** an independent test of the storage nodes.

**Symptom.** After `grid policy --retention 1s` the studies gave 410, but nine collections deleted none, and no forecast
was accepted again.

**Cause.** A collection measured ages only up to the end of the grid's latest forecast, and full disks prevent a newer one.

**Fix.** It measures them up to the present, as readers do. The limit had also softened a
[single clock's jump](single-clock-deleted-results.md), which now has its own protection.

**Test.** `test_study_that_ended_after_the_latest_forecast_is_deleted_when_it_expires` in
`tests/cluster/collection/test_collector.py`.

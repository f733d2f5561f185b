# A restored `latest` looked fresh

**Found by** a review of the documented limits against the promise that `latest` never moves back.

**Symptom.** After a restoration, `latest` could be older than what clients had seen, and was not stale for two intervals.

**Cause.** Staleness depended only on the result's age and on newer failures.

**Fix.** The cluster cannot know what clients saw, so it says so: the restored grid's `restored_until` is the snapshot's newest
accepted forecast time, and a `latest` up to that time is stale. A flag on the publication was not enough, because a forecast
that was pending in the snapshot would have cleared it. An earlier release would drop the field, so `restore` refuses until
every host is upgraded. A snapshot now records the oldest host's directory version, so that a backup from before or during an
upgrade still opens with that release.

Ramp and tap-move limits still start from the restored result, which is the only state that the cluster has.

**Tests.** `test_restored_latest_is_stale_until_a_forecast_after_the_snapshot_is_published` in
`tests/cluster/backup/test_damaged_backup.py`, and `test_restoration_is_refused_until_every_host_is_known_to_be_upgraded` in
`test_backup_outages.py`.

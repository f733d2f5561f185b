# A surviving gateway took an old etcd log for a rebuilt cluster

**Found by** two independent tests of [the previous fix](survivor-discards-mark-of-first-publications.md).

**Symptom.** Two replica hosts lost their disks, and the cluster resumed from the third, which had no grid, or no result of one since its
restoration. A surviving gateway discarded that grid's mark, and served an older `latest`. 09ab128 answered 503.

**Cause.** Nothing recorded whether etcd had restarted empty, or when a grid was restored. Three successive rules inferred both from the
timestamps of results and models, and each missed a case.

**Fix.** Both are now recorded. An empty etcd gets a random `history-id` before its first grid, and a process caches it with the marks. Lost
marks are stored again if the ID is unchanged. A grid's `created_at` shows whether it was restored or added after the loss. A history that an earlier
release began has a constant ID that is not stored, so a log from before the upgrade matches too.

**Limit.** A log that ends before any gateway or coordinator first reached etcd has no ID, and counts as empty.

**Cost.** One more etcd read in each periodic refresh of the marks.

**Tests.** `tests/cluster/catalog/test_history_id.py`, and `test_loss_of_the_only_grid_and_of_its_mark_is_detected` and the next five in
`tests/cluster/catalog/test_metadata_loss.py`. The two earlier tests that simulate a rebuild now change the ID too.

# Fixes weakened nine existing checks

**Found by** a review of every test that changed since 09ab128. Each was then read again by someone who had not made the change.

| Test | What the fix changed | Decision |
|---|---|---|
| `test_batches.py` | A batch's study was compared with a single study within 1e-6, not bit for bit, because batches now start cold | A second test compares them bit for bit on a grid without a publication, where both start cold |
| `test_stored_directory.py` | The warning about an earlier import had to clear only after a publication | Restored: it must clear at `grid add`. Only the new warning about a stale grid waits for the publication |
| `test_collector.py` | An unreferenced blob had to be deleted only by the second collection after a loss | The old assertion demanded the bug, since a lost manifest may have named any older blob. The first collection must report the loss again, without an error |
| `test_study_sessions.py` | The batch's case was dropped | Restored, with a cold start as its expected origin |
| `test_initial_state.py` | Reordered generators without names were dropped | Restored. The file equals one with exchanged offers, so the test expects the refusal, and the old outputs with measurements |
| `testbed/history/local_audit.py` | Every `grid add` was repeated after a 503 | Only one during a fault is |
| `test_disk_space.py` | It waits for health before it runs `tdopf health` | Kept. 09ab128 also reports a new grid's missing standbys, so the test had a race; its assertions are the same. Two other tests now simulate a fuller disk |
| `test_backup.py` | Four more prefixes need no backup | Kept. They hold the start of a collection, the times of the last writes, the ID of etcd's history, and the cluster's tokens, which a backup must not contain |
| `simulated_cluster.py` | The scheduler's CPU accounting is a stub | Kept. It reads real clocks, which made a simulation in virtual time depend on the machine's load |

# A replay of a batch study's replay started warm

**Found by** an independent reading of the catalog. Its result could then differ from the study's within the solver's tolerance.

**Cause.** `must_start_cold` recognized only a direct replay, by the ID of its original.

**Fix.** Further replays inherit the field `starts_cold`.

**Test.** `test_replay_of_a_replay_starts_cold_only_for_a_batch_study` in `tests/cluster/catalog/test_study_queue.py`.

# The replay of an invalid batch study was published

**Found by** an independent test of the coordinators.

**Symptom.** A batch's study failed because its table derated a misspelt line. Its replay was published, with that row ignored.

**Cause.** The study coordinator validated a table only if its case belonged to a batch, and a replay has no batch.

**Fix.** It validates the table of every replay too, by the rules of the original's table version.

**Cost.** A replay reads the feeders whose limits its table names.

**Test.** `test_replay_of_an_invalid_batch_study_fails_as_it_did` in `tests/service/test_replays.py`.

# `tdopf verify` passed a result without its initial state

**Found by** an independent review of the release check.

**Symptom.** After `initial_state.parquet` was deleted, a result passed with no ramp limit checked. An interval of -300 s passed too.

**Cause.** An absent file meant both "not needed" and "lost", and only one of the table's two readers validated it.

**Fix.** The summary has `initial_state_digest`. It is outside `digest`, so the format version and earlier digests stay valid. Both readers share
one validation. Results of earlier releases record nothing that could reveal the deletion.

`tdopf solve --initial-state DIRECTORY` had related gaps. It now refuses to ramp backwards in time, and warns about a result of another grid's name.

**Test.** `test_initial_state_must_be_the_one_that_the_case_started_from` in `tests/verification/test_stored_result.py`.

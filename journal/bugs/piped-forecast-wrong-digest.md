# A piped forecast got the digest of no forecast

**Found by** an independent test of the command line.

**Symptom.** `tdopf solve --forecast /dev/stdin` solved the table, and recorded the `forecast_digest` of an empty one.

**Cause.** `solve` and `verify` read the path twice.

**Fix.** They parse and hash the bytes of one read.

**Test.** `test_forecast_from_a_pipe_has_the_digest_of_its_bytes` in `tests/verification/test_stored_result.py`.

# A correction from a pipe was refused

**Found by** an independent test of the gateway fixes: `submit --correct` of `/dev/stdin` reported a missing header row.

**Cause.** `correct_forecast` read the path once for its comparison, and again for the submission.

**Fix.** It submits the bytes that it compared.

**Test.** `test_correction_is_read_from_a_pipe` in `tests/service/test_client_identity.py`.

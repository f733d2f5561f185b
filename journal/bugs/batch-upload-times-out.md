# A batch's upload timed out beside a slow forecast

**Found by** an independent test of the clients.

**Symptom.** While a priority forecast was pending for a minute, `tdopf batch submit` exited with "timed out" on a healthy cluster.

**Cause.** One upload could pause three times for 6 s, against the client's timeout of 10 s.

**Fix.** The pauses of a request share one limit of 6 s.

**Cost.** Beside a forecast that takes longer than that, a batch's tables are stored up to three times as often.

**Test.** `test_upload_outlasts_a_slow_priority_forecast` in `tests/service/test_batches.py`.

# A late study was published after its withdrawal

**Found by** an independent test of client histories, five times.

**Symptom.** `POST /studies?request_id=x` timed out at a paused gateway. `DELETE /forecasts/study-x` on another gateway gave 404, and the
study was published when the first one resumed. Replays and the studies of a batch behaved alike. Nor was a late withdrawal refused
after its study had been submitted.

**Cause.** The [fence](late-writes.md) identified a resource by the request's path, but a study is submitted and withdrawn at different paths.

**Fix.** The resource of a study or replay is its case ID.

**Cost.** A withdrawal of a study can get 412 if a concurrent submission shares its bucket, one of its grid's 256.

**Test.** `test_submission_and_withdrawal_of_one_case_conflict` in `tests/service/test_delayed_requests.py`.

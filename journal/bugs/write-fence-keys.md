# The write fence missed a withdrawal, and refused an unrelated upload

**Found by** an independent test of the gateway fixes. A held forecast was accepted after a withdrawal that spelled its time
with another UTC offset. By reading, 1,000 batch studies gave a concurrent `grid add` of another grid 503 in 62% of all cases.

**Cause.** The fence hashed a request's path as it was spelled, into 1,024 buckets that all routes shared.

**Fix.** It hashes the forecast time in UTC and without its revision, and each route has its own buckets.

Each grid now has its own buckets too.

**Test.** `test_submission_and_withdrawal_of_one_case_conflict` in `tests/service/test_delayed_requests.py`.

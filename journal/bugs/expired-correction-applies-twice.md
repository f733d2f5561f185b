# A repeated correction applied twice once its table had expired

**Found by** an independent test of the gateway fixes: with a short retention period, corrections A, B and A again published A as a third revision.

**Cause.** `correct_forecast` downloads the earlier tables to compare them, and counted an expired one as different.

**Fix.** For an expired table, it submits its own for that existing revision. The gateway compares the digest in the case's
record, changes nothing, and answers with the case or with 409.

**Test.** `test_repeated_correction_applies_once_after_its_table_has_expired` in `tests/service/test_client_identity.py`.

# A token that was set twice survived a restoration

**Found by** an independent test of the operator's tools.

**Symptom.** An admin token was set twice, as a retry does, and later revoked. The hosts returned from copies that preceded the revocation. After `cluster restore`,
the token was valid without a limit, and deleted the restored grid.

**Cause.** A restoration kept a revoked token if the cluster's record listed it as an earlier token too, which was taken as proof that it had been set again after the revocation.
The record does not show that order: a token that was set again before its revocation survived as well.

**Fix.** A restoration replaces every token in use that the backup lists as revoked.

**Rejected.** Not recording a repeated token as an earlier one covers only the retry. Comparing the order needs the time of each revocation, which snapshots lack.

**Cost.** A restoration also replaces a token that was deliberately set again after a backup had recorded its rotation. The command says so.
As with any replacement, the overlaps of that scope's other tokens end.

**Test.** `test_restoration_replaces_a_revoked_token_that_was_set_twice` in `tests/service/test_token_propagation.py`.

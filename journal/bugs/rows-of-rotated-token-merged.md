# Rows of a rotated token were still merged

**Found by** an independent test of contributions.

**Symptom.** `token rotate --no-overlap` did not exclude what the cluster's `submit` or `admin` token had sent.

**Cause.** A contribution recorded only the scope's name.

**Fix.** It records a digest of that token, and is excluded once the token is known to have expired.

**Test.** `test_rows_end_with_the_clusters_token_that_sent_them`.

**Cost.** Rows that the earlier release stored have no digest, and are merged.

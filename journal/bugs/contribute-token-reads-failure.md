# A token without `read` learned the cause of a failure

**Found by** an independent test of contributions.

**Symptom.** `contributions/latest` gave it the whole verdict as `stale_reason`. Its cancellations had no limit either.

**Cause.** Both rules tested for a limit to feeders, not for the action.

**Fix.** They test the action too.

**Test.** `test_token_without_read_learns_no_cause_of_a_failure`.

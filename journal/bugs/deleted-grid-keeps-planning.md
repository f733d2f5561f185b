# A deleted grid's late plan kept running

**Found by** an independent test of limits.

**Symptom.** The coordinator used 0.6 cores and 3.5 GiB for up to 900 s after the deletion. The plans of a deposed leader, and of a forecast that ended unpublished, continued too.

**Cause.** A late plan was a background task of the process, which nothing cancelled.

**Fix.** A plan belongs to its case until that is published, and then to the leader's term. A late plan continues instead of starting again.

**Test.** `test_plan_that_hangs_is_left_at_the_deadline_and_ends_with_its_grid` in `tests/cluster/coordinator/test_look_ahead.py`.

**Cost.** None.

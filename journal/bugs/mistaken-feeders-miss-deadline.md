# Mistaken rows in several feeders made a forecast miss its deadline

**Found by** an independent test of the single time budget. It was a regression.

**Symptom.** One load in each of 3-5 feeders was given in kW instead of MW. With eight times the plain solve's time as their deadline, 3 of 5 forecasts missed it.

**Cause.** The fix for [harmless rows](harmless-row-costs-slow-interval.md) deleted the timeout, and kept only a test for one feeder that stalls the solve.
Several feeders share the largest residual, and a slow solve can keep lowering its barrier.

**Fix.** A stall can have several feeders as its cause. An attempt also has a [timeout](../../docs/contributions.md#timeout) again, which differs from the released one in three ways:
it needs rows that change a value, it ends with the first solution, and it does not shorten the plan's time. All five forecasts are published.
It first lacked the released margin of 1.5 on the estimate of another attempt, and an independent test lost 4 of 4 intervals that followed one of 38% of the deadline.

**Test.** `test_case_whose_attempt_times_out_is_published_without_its_contributions` and `test_attempt_times_out_only_while_another_would_meet_the_deadline`.

**Cost.** A timeout excludes all contributions, since a selective attempt could leave no time for a third. A slow attempt parses the region's own table.

**Open.** The timeout cannot tell slow rows from an interval that is hard by itself. One that needs over half of its deadline for a first solution, after an easy one, can be restarted too late
(`test_hard_interval_is_not_restarted_for_slightly_changed_rows`). Solving both tables at once would avoid the choice, but a case has one table and one attempt at a time.

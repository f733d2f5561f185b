# One operator's mistake excluded its neighbour's rows

**Found by** an independent test of contributions.

**Symptom.** A load in kW instead of MW excluded a neighbour on the same bus too, whose rows the region needed. The interval failed.

**Cause.** Every feeder that a regular expression found in the reason, or that had a row of violations, was a cause. The neighbour was 8e-7 pu below its limit. No exclusion was ever undone.

**Fix.** `FeederEvidence` blames a feeder that fails at any bus voltage, whose excess is significant, whose residuals dominate, or whose release check fails. Rows that were excluded without certain evidence return once if the case then fails in their feeder.

**Test.** `test_mistaken_rows_do_not_exclude_a_neighbour_that_the_region_needs` and `test_rows_return_if_the_regions_own_fail_their_feeder` in `tests/cluster/coordinator/test_exclusion.py`.

**Cost.** An exception on a worker names its feeder only in text, so it now excludes all contributions.

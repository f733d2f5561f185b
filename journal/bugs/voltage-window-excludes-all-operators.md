# One operator's voltage limit excluded every operator's rows

**Found by** an independent test of the fixes for contributions. b9ffad89 excluded only that operator.

**Symptom.** An upper voltage limit conflicted with the region's lower one in a neighbouring feeder. All contributions were
excluded, and a generator that another operator had taken out of service was dispatched.

**Cause.** The verdict put nearly the whole excess on the neighbour. The new threshold then dropped the contributor from the
causes, which left none.

**Fix.** The verdict's other feeders are tried before all are excluded.

**Test.** `test_feeder_with_a_small_excess_is_excluded_before_all_are` in `tests/cluster/coordinator/test_exclusion.py`.

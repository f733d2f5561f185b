# Results that a one-machine cluster published with a slow clock gave 410 early

**Found by** the [fix for a slow clock's collections](slow-single-clock-expires-results.md), as its remainder.

**Cause.** After the correction, the clock's error counted as their age.

**Fix.** The supervisor records each step back of its wall clock. A later jump ahead is a *correction* until those steps are made up, and reads
subtract it from the age of each case that was dated in between.

**Cost.** A stop or suspension that follows a step back counts as a correction too, so those cases stay readable for that much longer. Their blobs were kept that long already.

**Limit.** If the clock was behind from the cluster's first start, or fell behind gradually or while the cluster was stopped, there is no step back. Its correction then equals
the step after a virtual machine's pause, after which the results have expired, so no rule is right for both. A longer period makes them readable again.

**Tests.** `test_result_that_a_single_machine_publishes_with_a_slow_clock_stays_readable` in `tests/cluster/runtime/test_clock_faults.py`, whose expected
failure is the limit, and `test_retention_period_of_a_single_clock_excludes_its_corrections` in `test_clock.py`.

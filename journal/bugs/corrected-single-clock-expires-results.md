# Results that a one-machine cluster published with a slow clock gave 410 early

**Found by** the [fix for a slow clock's collections](slow-single-clock-expires-results.md), as its remainder.

**Cause.** After the correction, the clock's error counted as their age.

**First fix.** The supervisor recorded each step back of its wall clock, and counted a later jump ahead as a correction. That missed a clock that
was behind from the first start, or fell behind while the cluster was stopped: its correction equals the step after a virtual machine's pause.

**Fix.** No rule is right for both, so reads take the harmless error. They now omit the same gaps from a result's age as collections do: every
jump ahead, and the time for which the cluster was stopped. A result is thus served exactly as long as its blobs are kept. The record of steps back, 45 lines, is deleted.

**Cost.** After a pause or a stop of one machine, its results stay readable for that much longer. Treating that as a fault was the wrong guess: the
blobs were there all along.

**Tests.** `test_result_that_a_single_machine_publishes_with_a_slow_clock_stays_readable` in `tests/cluster/runtime/test_clock_faults.py`, whose second case
failed before, and `test_retention_period_of_a_single_clock_excludes_its_corrections` in `test_clock.py`.

# A slow clock of a one-machine cluster expired saved results

**Found by** an independent test of the storage fixes. After one garbage collection with the clock 60 days behind, and its
correction, every result but the latest gave 410.

**Cause.** A collection lowers a case's `finished_before` to the present if it lies in the future. That is right if a majority
of clocks says so, but a single clock may be behind.

**Fix.** With one host, a collection never lowers it below `finished_at`.

**Costs.** A case that ended while that clock was ahead is kept longer by the clock's error. One that ended while it was
behind has an old date, and [could give 410](corrected-single-clock-expires-results.md) after the correction. Its blobs stay for a whole period, so a longer period restores it.
Omitting the clock's jumps from a read's age too was rejected: the step after a virtual machine's pause is the same jump, and would leave expired results readable.

**Test.** `tests/cluster/collection/test_single_clock.py`.

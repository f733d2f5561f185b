# The clock of a one-machine cluster could delete results

**Found by** reading the code.

**Cause.** One clock is its own majority. After a jump ahead and one more publication, a collection expired and deleted
every earlier result.

**Fix.** The supervisor compares its wall clock with the monotonic one, and records each range of wall time that it did
not see elapse: a jump, a suspension, or the time for which it was stopped. These *gaps* are kept in the file `clock-state`.
With one host, they do not count towards the age at which a result is deleted.

**Costs.** Deletion is later by the time for which the cluster was down. Reads still follow the clock: while it is ahead they
give 410, and the files return once it is corrected.

**Test.** `test_jump_of_a_single_machines_clock_deletes_no_result` in `tests/cluster/runtime/test_clock_faults.py`.

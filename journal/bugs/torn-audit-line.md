# A power loss made a line of the audit log invalid

**Found by** an independent test of request histories.

**Symptom.** `audit.jsonl` ended in NUL bytes, and the next record was appended to them.

**Cause.** A coordinator assumed that the file ends with a complete line.

**Fix.** At its start, it removes whatever follows the last line break.

**Cost.** None.

**Test.** `test_line_that_a_power_loss_has_torn_is_removed` in `tests/cluster/coordinator/test_audit_log.py`.

# A result was published without its audit lines

**Found by** reading, in an independent test of the coordinators, and reproduced with a file size limit.

**Cause.** The log was written by a `logging` handler, which swallows errors. It also left a partial line.

**Fix.** The coordinator appends all of a case's lines or none. After an error it leaves the case to another coordinator.

**Cost.** Nothing is published while no coordinator can write its audit log. **Test.** `tests/cluster/coordinator/test_audit_log.py`.

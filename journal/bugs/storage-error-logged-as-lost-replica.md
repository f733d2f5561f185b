# A failed storage write was logged as a lost replica

**Found by** a fault audit: the log said `no replica is left` while every worker was running.

**Cause and fix.** An abandoned round had one message for every cause. It now names the operation and each replica's error.

**Test.** `test_failed_storage_write_is_named_as_the_cause`.

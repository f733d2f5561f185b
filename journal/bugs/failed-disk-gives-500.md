# A gateway with a failed disk answered 500

**Found by** an independent test of request histories.

**Symptom.** `grid add` got 500 after EIO, and the client did not try another gateway.

**Cause.** Of the disk errors, only a full disk gave 503.

**Fix.** An I/O error and a read-only or corrupt file system give 503 too.

**Cost.** None.

**Test.** `test_failed_disk_gives_a_status_on_which_clients_fail_over` in `tests/service/test_gateway_resources.py`.

# Consecutive forecasts stopped the refill of a storage node

**Found by** an earlier fault audit.

**Cause.** Repair paused for every priority forecast, without a limit, so the group stayed a copy short.

**Fix.** A node that is still copying pauses for at most 30 s of each minute. A forecast every five minutes is not affected;
consecutive ones share the disks and the network with the copy for half of the time. The refill rate under load was not
measured again.

**Test.** `test_consecutive_forecasts_do_not_stop_a_replica_that_is_catching_up` in `tests/cluster/storage/test_segments.py`.

# A host that had been suspended served expired results while another was down

**Found by** the fix of a suspended host's time, as its remainder.

**Cause.** Expiry uses the lower bound of cluster time, which [does not follow a single peer](suspended-host-keeps-old-time.md).

**Fix.** A case that has expired in the peer's time, but not in the host's own, gets 503. Answering 410 would be wrong if the peer's clocks had jumped.

**Cost.** Until a majority of clocks agrees, that host answers 503 for such a case, and for a list that contains one.

**Test.** `test_resumed_host_beside_a_dead_one_serves_no_expired_result` in `tests/cluster/runtime/test_clock.py`.

# With one host down, a paused leader published a forecast after its deadline

**Found by** an independent test of the clock fixes.

**Symptom.** One of three hosts was down, and the leader's was paused for 35 s with both clocks stopped. A forecast with a deadline of 15 s became `latest`, with a latency of 38 s.

**Cause.** A deadline uses the lower bound of cluster time, which omits a single peer's lead. A coordinator could also end a case before its supervisor had compared the clocks again.

**Fix.** A leader's writes, and the end of a study, read the other hosts' clocks after the read from etcd. A publication that a peer's time dates after its deadline is
not committed. The case stays pending until a host finds it overdue or the clocks agree.

**Rejected.** Ending the case at once would let one host's clock jump end cases early. An error would repeat the solve, and fail a study after ten starts.

**Cost.** On several hosts, one more round trip for each of those writes (not measured), or 0.5 s if most supervisors hang. The coordinator then [uses its own time](resumed-gateway-hides-stale.md).

**Tests.** `tests/cluster/catalog/test_publication_after_suspension.py`.

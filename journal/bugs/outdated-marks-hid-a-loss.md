# Cached marks hid a loss of etcd data

**Found by** an independent test of the operator's tools.

**Symptom.** After `cluster resume --accept-data-loss`, a gateway that had been cut off served an older `latest` with 200,
although every storage node had the newer mark.

**Cause.** A process refreshed its marks only after a successful read of etcd, and used the cached ones without a limit.

**Fix.** etcd loses data only during an outage. The cache is therefore dropped when the periodic read of etcd fails, or has
not succeeded for 40 s, and the next request reads the marks before it reads etcd.

**Cost.** After an etcd outage, requests need a storage majority once, as they do after a process's start.

**Test.** `test_marks_that_were_cached_before_an_etcd_outage_are_read_again` in `tests/cluster/catalog/test_catalog.py`.

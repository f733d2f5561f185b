# During an upgrade, a gateway without an etcd quorum accepted a revoked token

**Found by** an independent test of the gateway fixes. A gateway of 09ab128 revoked a token while the upgraded one was down.
That one then started without an etcd quorum, and served a result to the token.

**Cause.** It took the counters on the storage nodes as evidence, but earlier gateways do not advance them. A change of a
retention period had the same gap.

**Fix.** `read_current_marks` refuses until every host is upgraded. Reading a majority of the members' copies would not be
enough, because a member may hold a committed rotation in its log without having applied it.

**Cost.** Until every host is upgraded, an upgraded gateway without an etcd quorum answers 503.

**Tests.** `test_storage_counters_confirm_no_token_until_every_host_is_upgraded` in `tests/service/test_token_propagation.py`,
and the last test of `tests/cluster/catalog/test_replica_fallback.py`.

# No replica restarted while a name lookup took 2 s

**Found by** an independent test of the host probes.

**Symptom.** With the first of two name servers down and `options timeout:2`, a storage node that had crashed stayed down. 09ab128 restarted it.

**Cause.** A supervisor probes its own address before it starts a replica, and that probe's 2 s included the lookup.

**Fix.** That probe may take as long as any other connection.

With the resolver's default timeout of 5 s, every new connection still failed, and an empty etcd member did not join. Longer timeouts or a cache in
tdopf would not reach etcd, whose own dial timeout includes the lookup. Every process, etcd too, now gets `RES_OPTIONS="timeout:1 attempts:5"`, unless
the operator has set that variable. Lookups still take 2 s if two name servers are down, and an etcd that was built without the C library ignores it.

**Delayed heartbeats.** In one CI run, a former leader's queue of heartbeats drained at one per lookup. Each named a commit index that the emptied member lacked, so
that member crashed three times, 13 s apart, and `wait_until_ready` failed. A member that knows a later term ignores them. So an emptied member first runs without
its peer port, and receives only through the streams that it opens itself, until its log has a term. That costs one more start of etcd.
Rejected: waiting for the queue to drain, which nothing reports; and a new identity, which changes the membership.

**Tests.** Those in `tests/cluster/supervisor/test_name_server_failure.py`, and the last of `test_etcd_rejoin.py`, which repeats one old heartbeat throughout a rejoin.

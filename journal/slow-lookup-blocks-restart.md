# No replica restarted while a name lookup took 2 s

**Found by** an independent test of the host probes.

**Symptom.** With the first of two name servers down and `options timeout:2`, a storage node that had crashed stayed down. 09ab128 restarted it.

**Cause.** A supervisor probes its own address before it starts a replica, and that probe's 2 s included the lookup.

**Fix.** That probe may take as long as any other connection. A lookup of 5 s or more still fails every new connection, as in 09ab128.

**Test.** `test_storage_node_restarts_without_the_first_name_server` in `tests/cluster/supervisor/test_name_server_failure.py`.

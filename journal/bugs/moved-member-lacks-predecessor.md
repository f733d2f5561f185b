# A moved etcd member never joined after another had taken its former address

**Found by** an independent test of the operator's commands.

**Symptom.** Of five members, `etcd-0` was moved to a host that had not started, and `etcd-1` to `etcd-0`'s former host. `etcd-0` then stayed
down with "none of the 5 voters is a predecessor". 09ab128 was not affected.

**Cause.** A member finds its identity by address, but its predecessor by name. `etcd-1` took `etcd-0`'s identity, so the obsolete voter was named `etcd-1`.

**Fix.** A member without a predecessor of its own replaces an obsolete voter whose member already has a vote. The other conditions for a removal still apply.

**Cost.** None.

**Test.** `tests/cluster/etcd/test_reused_peer_address.py`.

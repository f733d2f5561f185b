# A removed host ran the etcd member of a later host with its name

**Found by** looking for other names that stand for an identity, while fixing the distribution of the configuration.

**Symptom.** Host `a` was paused, replaced and removed, and a new machine was added as `a` and given `etcd-0`. When the former
host resumed, both ran that member, and each removed the other's from etcd every few seconds.

**Cause.** A supervisor recognised its nodes by the host's name alone.

**Fix.** It runs an etcd member only if its own certificate was issued for the member's hostname. A host whose own address has
changed is [the exception](address-change-strands-etcd-member.md). The former host's other nodes are harmless, because nothing is sent to its address.

**Test.** `test_returning_host_does_not_run_the_etcd_member_of_a_successor_with_its_name` in
`tests/cluster/supervisor/test_deployment.py`.

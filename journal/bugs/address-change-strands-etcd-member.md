# A host with a new address never started its etcd member

**Found by** an independent test of the fixes to the configuration.

**Symptom.** After `cluster apply` of a new address and a restart of that host, the member failed with "host.pem is not valid".
Upgrading a host whose address had changed earlier had the same effect.

**Cause.** The fix for [a reused host name](reused-host-name-evicts-member.md) took the certificate's hostname as the host's identity.
No command reissued a certificate, and we [wrongly assumed](address-change-breaks-quorum.md) that peers compare no hostnames.

**Fix.** If the certificate names another hostname, the supervisor calls the host's configured address, and runs the member if
the instance ID in the reply is its own. A removed host gets its successor's ID, or no reply.

**Test.** `test_host_runs_its_etcd_member_after_a_change_of_its_address` in `tests/cluster/supervisor/test_deployment.py`.

# Hosts with new addresses could not reach each other's etcd members

**Found by** an independent test of the operator's commands.

**Symptom.** After `cluster apply` of a new address, clients refused that host's gateway. After two of three hosts, the loss of the third stopped
etcd, although health had reported no problem. After all three there was no quorum.

**Cause.** A host's certificate named only its first address. etcd verifies the address of the member that it dials, so such a member worked only
over its own outgoing connections.

**Fix.** Before it commits, `apply` signs a certificate with the added addresses for each reachable host's present key. The supervisor replaces
that one file and restarts its gateways, so an interruption leaves a valid pair. Every `apply` with `ca.key` also repairs earlier changes.

A second independent test moved such a host to another machine. The former machine's extended certificate passed the
[check of its identity](reused-host-name-evicts-member.md), so both ran one etcd member, and acknowledged writes were lost. A supervisor
must now [answer at the configured address](former-machine-keeps-running.md).

**Limit.** Clients refuse the gateway of a host that was down during the change until the next `apply`, which the command asks for.

**Cost.** A new address needs the administrator's directory.

**Test.** `tests/cluster/supervisor/test_address_changes.py`.

# A host's former machine voted, and used its successor's clock

**Found by** an independent test of [the fix for address changes](address-change-breaks-quorum.md).

**Symptom.** A host moved to another machine, and the former one came back. With an unchanged address and `--listen 0.0.0.0`, both ran one etcd member, and
a publication was lost. In any case it ran study coordinators whose time was wrong by the difference of the uptimes, so results expired and cases ended early.

**Cause.** A supervisor checked its identity only for etcd, at a start, and if its certificate had another address. A node added the offset of whichever supervisor
answered at the host's address to its own monotonic clock.

**Fix.** A replica starts only after its supervisor has answered at the host's address. The supervisor repeats that probe every second, and stops all nodes
if another answers. A clock state carries the sender's monotonic time, and a node ignores it unless that lies within its own call.

A second independent test changed a DNS name, which the probe's established connection did not follow. Each probe now opens its own.

A third test noted that a machine passes any probe of its own if it still has the host's IP address, or its `/etc/hosts` maps the name to it.
The cause of all three gaps was that the machine judged itself. It now also [asks the other hosts](../../docs/design/etcd-safety.md#two-machines-of-one-host)
which supervisor they reach at the host's address, and stops if one reaches another.

**Failed attempt: a lease.** A member ran only for 10 s after a majority of the hosts had reached its supervisor, so that a former machine that was cut off
stopped before its successor started. An independent test found three total outages, each more likely than the bug, and the lease was removed:

- The first of two name servers failed. Each probe timed out in its lookup, and all members stopped.
- One host of five could not open connections. It answered a recovery's survey but had no lease, which failed every recovery.
- [Two supervisors' ports were changed](second-port-change-refuses-forecasts.md) before either restarted.

The lease was not exclusive either. Each machine counted itself, so the majorities {former, a} and {successor, b} shared no supervisor, and a publication was lost.

**Rejected,** by reasoning.

- A lease by machine identity alone, for which a successor registers with a majority of the other hosts. The registrations would have to survive restarts and restored
  disks. A rebooted host of three would need both others, and etcd would still stop whenever the supervisors cannot connect to each other.
- A new etcd identity for each new machine. It would also exclude a frozen machine. But a clone of a disk image cannot be told from a reboot, so every reboot
  would give up an intact vote. The former machine would still need consent, or it would take the new identity at its next start.
- etcd's check of a peer's source address against its certificate: it fails behind NAT.

**Replaced.** With the probes, a former machine still voted until one reached its successor, and each member's host opened one TLS connection a second for each
replica host. [Machine identities](../decisions/machine-identity.md) replace them. They combine the first two rejected options: only a new machine registers, and only it gets a new etcd identity.

**Tests.** `tests/cluster/supervisor/test_former_machine.py`, `test_name_server_failure.py`, `test_recovery_with_one_way_cut.py`,
`test_address_changes.py`, and the last in `tests/cluster/runtime/test_clock_faults.py`.

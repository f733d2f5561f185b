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
The cause of all three gaps was that the machine judged itself. Its member now needs [a lease](../docs/etcd-safety.md#two-machines-of-one-host) from the other
hosts, which connect back to the host's address. They also remember the last holder. That delays a successor until the former machine's lease has ended, and
tells a machine that regains the address that its log is old.

**Rejected,** by reasoning.

- Asking the other hosts only at a start, or stopping only on a contradiction: a machine that was cut off votes as soon as it reconnects.
- A new etcd identity for each new machine. It would also exclude a frozen machine. But a clone of a disk image cannot be told from a reboot, so every reboot
  would give up an intact vote. The former machine would still need consent, or it would take the new identity at its next start.
- etcd's check of a peer's source address against its certificate: it fails behind NAT.

**Limit.** [Two cases](../docs/etcd-safety.md#not-covered) remain: a paused former machine, and a restart of the granting supervisors within 10 s. Neither was reproduced.

**Cost.** Each replica host opens one TLS connection a second for each replica host. A member without a majority of supervisors stops after 10 s, and
restarts when they return; reads without a quorum then use a copy of its directory. With three replicas, a paused supervisor beside a dead host now stops etcd; it
already stopped submissions. A host that reboots or is replaced runs its member no sooner than 11 s after it last did.

**Tests.** `tests/cluster/supervisor/test_host_lease.py`, `test_identity_probe.py`, and the last in `test_address_changes.py` and in `tests/cluster/runtime/test_clock_faults.py`.

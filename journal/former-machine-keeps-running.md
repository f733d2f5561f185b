# A host's former machine voted, and used its successor's clock

**Found by** an independent test of [the fix for address changes](address-change-breaks-quorum.md).

**Symptom.** A host moved to another machine, and the former one came back. With an unchanged address and `--listen 0.0.0.0`, both ran one etcd member, and
a publication was lost. In any case it ran study coordinators whose time was wrong by the difference of the uptimes, so results expired and cases ended early.

**Cause.** A supervisor checked its identity only for etcd, at a start, and if its certificate had another address. A node added the offset of whichever supervisor
answered at the host's address to its own monotonic clock.

**Fix.** A replica starts only after its supervisor has answered at the host's address. The supervisor repeats that probe every second, and stops all nodes
if another answers. A clock state carries the sender's monotonic time, and a node ignores it unless that lies within its own call.

A second independent test changed a DNS name, which the probe's established connection did not follow. Each probe now opens its own.

**Limit.** A former machine that never stopped keeps running until it reaches its successor. It never does if it still has the host's IP address itself, or
its own `/etc/hosts` maps the name to it. That has a strict expected failure. Untried: asking the other hosts which supervisor they reach.

**Cost.** One local TLS connection a second.

**Tests.** `tests/cluster/supervisor/test_identity_probe.py`, and the last in `tests/cluster/supervisor/test_address_changes.py` and in `tests/cluster/runtime/test_clock_faults.py`.

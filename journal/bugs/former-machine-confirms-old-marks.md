# A former machine confirmed outdated marks

**Found by** an independent test of the cluster's core.

**Symptom.** Host c moved to another machine, and b was cut off while a token was revoked, a result corrected and a grid deleted. Then a and c's successor stopped,
and c's former machine regained the address. etcd stayed blocked, but a read without a quorum accepted the token, and served the replaced result and the deleted grid.

**Cause.** A detected successor voided only the evidence for etcd's log. The checksum of the storage node's marks stayed in `/dev/shm`, so they counted as verified.

**Fix.** The supervisor removes that checksum too, after it has stopped the nodes.

**Cost.** After a conflict, that storage node counts for reads without a quorum only once it has caught up beside one.

**Second gap.** A former machine that was stopped without a reboot, or cut off, never detected its successor. If b had not seen the successor either, both had exactly
the state that they would have after a restart of `tdopf node` with a down. A successor now [counts only once b knows it](../decisions/machine-identity.md), and b's reply
makes the reader discard the former machine's.

**Test.** `test_former_machine_that_regains_the_address_confirms_no_outdated_marks` in `tests/cluster/supervisor/test_former_machine.py`.

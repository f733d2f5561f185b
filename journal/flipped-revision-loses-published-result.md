# A write succeeded on one corrupt member alone

**Found by** an independent test of the fixes to etcd's supervision.

**Symptom.** With one bit cleared in the grid record's `mod_revision` on one member, a forecast was accepted and published, and was
gone after that member's repair.

**Cause.** No checksum covers a revision. The client compared with the value that it had read from the corrupt member, so the
transaction succeeded there and failed on the others, and that member answered.

**Fix.** Before a write that expects a `mod_revision`, the client has every member evaluate the expected revisions. If one refutes
them and no majority confirms them, the transaction is made to fail everywhere, and the next read goes to another member.
Confirming after the write was rejected: readers of the corrupt member would already have seen it.

**Cost.** One read from each member, and a majority's round trip, before each such write; up to 1 s without a quorum. If no intact
member answers within that second, the write is sent unconfirmed, so that a slow etcd stays writable.

**Test.** `test_write_that_only_a_corrupt_member_would_apply_is_not_acknowledged` in `tests/cluster/etcd/test_etcd_corruption.py`.

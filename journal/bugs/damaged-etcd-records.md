# Damaged etcd records were acted upon

**Found by** an independent test of the storage nodes, and by reading the code.

**Symptoms.** One flipped bit in one member's tombstone raised the storage nodes' deletion mark above a live grid. The grid
gave 503 after the member's repair, and `acknowledge-loss` deleted it. A case record that was damaged on a majority was
served, and garbage collection deleted its result.

**Cause.** Tombstones, archive roots and token rotations had no checksum. No checksum covered a key, and damage to the
field's name disabled the check. Collections and backups never checked, and the majority's value was trusted unchecked.

**Fix.**

- A record ends with `keyed_crc32`, over its key and value, and then the `crc32` that the previous release checks.
- `catalog/checked_reads.py` uses one member's answer only if every checksum in it is valid. Otherwise, also for a record
  without a checksum, it reads a majority. A checksum that is wrong there raises `DamagedRecordError`.
- No checksum covers an absence, so a majority confirms that a grid or a case does not exist.
- A tombstone stays a bare integer, because the previous release decodes nothing else. It is read from a majority, together
  with the grid's record, and never raises a mark above an existing grid. Without a grid, a wrong one only skips incarnations.

**Costs.** A record has 25 more bytes. A read of a missing grid or case, which includes every search for a later revision,
takes one more request to each member. A record that is damaged on a majority stops the deletion of blobs until its grid
is deleted; health names its key.

**Tests.** `tests/cluster/collection/test_damaged_records.py`.

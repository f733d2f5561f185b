# A damaged version record keeps an etcd member down (open)

**Found by** an independent test of the fixes to etcd's supervision.

**Symptom.** One flipped bit turned `etcd-version` from 3.5.30 into 3.7.30. The member stayed down with "data of etcd 3.7 needs
etcd 3.7 or 3.8". No data is lost.

**Cause.** The record has no checksum, and data that a later etcd has written must be refused untouched.

**Not fixed.** A checksum in the record would tell the two apart. Until then, delete `nodes/NAME/data/etcd-version`; the version
is then read from the database.

**Test.** `test_member_with_a_damaged_version_record_rejoins` in `tests/cluster/etcd/test_etcd_versions.py`, an expected failure.

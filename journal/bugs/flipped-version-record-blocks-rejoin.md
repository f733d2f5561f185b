# A damaged version record kept an etcd member down

**Found by** an independent test of the fixes to etcd's supervision.

**Symptom.** One flipped bit turned `etcd-version` from 3.5.30 into 3.7.30. The member stayed down with "data of etcd 3.7 needs
etcd 3.7 or 3.8". No data was lost.

**Cause.** The record had no checksum, and data that a later etcd has written must be refused untouched.

**Fix.** The record has a CRC-32. If that is wrong or absent, the version is read from the database. Earlier releases ignore the CRC.

An independent test of that fix labelled a study `clusterVersion3.9.0` under 09ab128, which the search of the database then took for the version.
A match that the unchecked record confirms now takes precedence.

**Test.** `test_member_with_a_damaged_version_record_rejoins` in `tests/cluster/etcd/test_etcd_versions.py`.

# A later backup gave a revoked token an overlap

**Found by** an independent test of [the fix for overlaps](restore-keeps-revoked-overlap.md).

**Symptom.** A rebuilt cluster rotated a revoked token with an overlap, and a scheduled backup ran before the restoration. The token then stayed valid for a day.

**Cause.** Where two snapshots listed a token, the later one's expiry time replaced the earlier one's.

**Fix.** A backup and a restoration both keep the earlier expiry time.

**Cost.** A token that was revoked, set again and rotated loses its overlap in a restoration.

**Test.** `test_earliest_expiry_time_of_a_token_is_restored` in `tests/cluster/backup/test_damaged_backup.py`.

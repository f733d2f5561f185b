# A damaged snapshot hid the revocations of earlier ones

**Found by** an independent review of the restoration.

**Symptom.** If both copies of the newest snapshot were damaged, `restore --snapshot N` applied only N's revocations, and the next backup inherited none.

**Cause.** Both read only the newest snapshot, and ignored its error.

**Fix.** Both read the newest intact one.

**Test.** `test_damaged_snapshot_hides_no_revocation_of_an_earlier_one` in `tests/cluster/backup/test_damaged_backup.py`.

# An upgrade changed the export and the replay of a saved result

**Found by** an independent review of the fixes for transmission models.

**Symptom.** After an upgrade, the MATPOWER export of a result for `bus.*,scale=1.5` had a boundary point's unscaled 100
MW beside flows for 150 MW.

**Cause.** The rule that `bus.*` omits internal buses applied to stored tables of versions 1 and 2 too.

**Fix.** Those versions apply `bus.*` and `gen.*` to every row, as when they were accepted.

**Test.** `test_stored_table_applies_its_class_row_to_an_internal_bus` in `tests/formats/raw/test_class_rows.py`.

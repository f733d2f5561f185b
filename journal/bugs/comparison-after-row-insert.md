# A comparison matched different elements after a row was inserted

**Found by** an independent test of transmission models.

**Symptom.** Two generators seemed to exchange 152 MW, and limits seemed to begin and cease to bind.

**Cause.** Generators, branches and DC lines were matched by row number.

**Fix.** The base result is renumbered by the identities of its rows. `branches.parquet` now has each branch's name and a
digest of its impedance in its metadata. The DC lines of only one result count as unmatched. A change to or from null is not
counted, as the API documents.

`limits.parquet` has the same metadata for its binding branches alone, because `branches.parquet` is not stored. That of every
branch would add about a megabyte to a large result.

**Test.** `test_inserted_rows_change_no_other_row` in `tests/results/test_derived_values.py`.

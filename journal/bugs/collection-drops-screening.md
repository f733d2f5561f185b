# A collection removed the N-1 report of the latest result

**Found by** reading the code; reproduced at the catalog, by committing the report between the collection's read and its write.

**Symptom.** After the next publication, the case had no report.

**Cause.** A collection assumes that no other process writes a finished case, but a screening rewrites the latest. The collection wrote its earlier
copy if it lowered that case's `finished_before`, or archived it behind 300 unpublished forecasts.

**Fix.** A collection neither rewrites nor archives the case that was the latest at its start, or one that is published later.

**Cost.** Such a case's `finished_before` is lowered only by the first collection after the next publication.

**Test.** `test_screening_that_is_committed_during_a_collection_is_kept` in `tests/cluster/collection/test_collector.py`.

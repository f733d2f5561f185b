# A contribution removed the table's warnings from the result

**Found by** an independent test of the cluster.

**Symptom.** The summary did not mention an ignored column.

**Cause.** The leader parses only the merged table.

**Fix.** That table keeps the warnings in its Parquet metadata, so that replays have them too.

**Test.** `test_result_keeps_the_warnings_about_the_regions_table`.

# One operator's columns excluded all contributions

**Found by** an independent test of contributions.

**Symptom.** Six rows with 17 columns, beside a table of 5.4 million rows, exceeded the parser's memory limit in every interval.

**Cause.** The merge and the reader made each used column dense over all rows, and the limit followed the compressed size.

**Fix.** The merge shares empty chunks, the reader converts one interval at a time, and the limit covers a Parquet table's declared cells.

**Test.** `test_memory_limit_covers_the_columns_that_a_contribution_adds`.

**Cost.** Decoding still holds 8 bytes for each cell, and a forecast may take more memory before it is refused.

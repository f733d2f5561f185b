# Equal tables of one batch gave different results

**Found by** a fault audit: objectives were 3.1e-4 apart, with 83 and 86 violations.

**Cause.** Each study started from the warm start of the newest publication. The problem is not convex, and rounding depends on the path.

**Fix.** A batch's studies, and their replays, start cold, so each result is a function of the table, the model and the batch's initial state.

| Option | Verdict |
|---|---|
| Pin one publication's warm starts for the batch | Workers hold them only in memory, so the loss of two workers, or a restart, still changes results |
| Store every feeder's warm start in the blob store | A new stored format, with garbage collection and backup, and a large write before each batch |
| Start cold only with emergency limits or optimized devices | Other grids have local minima too |

**Cost.** 44 studies of 300 buses and 60 feeders, on three workers of a busy machine, took 9.0 s instead of 7.0 s, with 12.4 iterations on
average instead of 8.8. A larger grid pays more: with 600 feeders, the first, cold forecast took 4.2 s and a warm one 1.0 s. No batch was measured at full scale.

A replay of a forecast or a single study still starts from the present warm start, so a degraded case can end in another local minimum.
Equal results would need each result's warm starts in storage, or a cold start of every forecast.

**Test.** `test_studies_of_a_batch_have_one_start_despite_publications_and_lost_workers`, and the first test of `tests/service/test_batches.py`.

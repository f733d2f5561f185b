# Dropped rows were not reported

**Found by** an independent test of the clients and of contributions.

**Symptom.** A contribution whose offsets the forecast lacked was `merged`. A thirteenth time evicted pending rows silently.

**Cause.** Neither step returned what it dropped.

**Fix.** Such a contribution is `excluded`, or its `reason` counts the ignored rows. An eviction has a warning.

**Test.** `test_rows_with_an_offset_that_the_forecast_lacks_are_reported`, `test_eviction_of_pending_rows_is_reported`.

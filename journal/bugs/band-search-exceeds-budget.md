# The search of a load's band ignores the end of the budget

**Found by** a new test of a search that the [budget](peak-missed-its-deadline.md) interrupts.

**Symptom.** With one iteration left, the search runs to its end. Each of its runs can take 80 iterations, which a full-scale solve may not have before its deadline.

**Cause.** In `_confine_to_band`, the search's own iteration limit replaces the smaller one of the budget.

**Attempt.** Applying the budget last passes the test. It is not included, because it makes results dearer, and no full-scale run with it reached the end of the budget.

**Resolution.** Feeders now [try their band within a round](../decisions/local-decisions.md). The master searches only if every excess is at a bus with a load near its band, and that search is
exempt from the budget on purpose, because a case that can meet its limits must not be degraded. Each of its runs can still take 80 iterations.

**Test.** `test_excess_without_a_load_near_its_band_does_not_keep_another` in `tests/solver/test_spent_search_budget.py`.

# The search of a load's band ignores the end of the budget (open)

**Found by** a new test of a search that the [budget](peak-missed-its-deadline.md) interrupts.

**Symptom.** With one iteration left, the search runs to its end. Each of its runs can take 80 iterations, which a full-scale solve may not have before its deadline.

**Cause.** In `_confine_to_band`, the search's own iteration limit replaces the smaller one of the budget.

**Attempt.** Applying the budget last passes the test. It is not included, because it makes results dearer, and no full-scale run with it reached the end of the budget.

**Test.** `test_band_search_that_the_budget_interrupts_restores_the_first_solution` in `tests/solver/test_spent_search_budget.py`, an expected failure.

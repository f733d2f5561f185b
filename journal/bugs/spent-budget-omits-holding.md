# A spent search budget published moves that cost more than holding

**Found by** a comparison with an exhaustive search.

**Symptom.** In 5 of 36 cases the result cost up to 1.6e-5 more than holding all devices. The searches that ignore the budget could also lose the interval.

**Cause.** The budget stood in for the deadline, so it had to omit searches.

**Fix.** The [deadline](../decisions/one-deadline.md) now ends any search and keeps the solution before it. So the comparison with holding is exempt from the budget, which only limits the latency that the other searches add.

**Test.** `test_moves_cost_no_more_than_holding_when_the_search_budget_is_spent` in `tests/solver/test_known_costs.py`, and `test_solution_before_a_search_is_published_at_the_deadline` in `tests/local/test_deadline.py`.

**Cost.** A full-scale solve of over 120 iterations whose feeders call for the comparison takes up to two more runs.

# The replay of a result that was cut short stopped at another dispatch

**Found by** an independent test of the [one deadline](../decisions/one-deadline.md).

**Symptom.** After one more forecast, the replay of an unsecured first result had a generator 912 MW apart, and 11 unpriced excesses instead of 601.

**Cause.** A replay starts from the latest result. In a large network the required solve keeps that start's N-1 rows, so its first solution was that of another problem.

**Fix.** The stop point records a start without rows, and its replay starts cold.

**Open.** A result that began with carried rows does not store them, so its replay still takes those of the latest result.

**Test.** `test_replay_of_a_plain_start_ignores_the_rows_of_later_results`, and the expected failure that follows it, in `tests/local/test_deadline.py`.

# A lack of memory changed a batch's result

**Found by** an independent test of limits.

**Symptom.** Two equal tables of a batch differed by 1.6%, because one lost its plan to a `MemoryError`. Any internal error in a plan was only a warning, so no test that asserts publication could see one.

**Cause.** Every exception of a plan was taken for its failure.

**Fix.** In a batch, only a plan that does not converge is dropped; any other error returns the study to the queue, and fails it if it repeats. A forecast is still published, and health warns of the error. Every test fails on one that it does not expect.

**Test.** `test_batch_study_without_memory_for_its_plan_is_solved_again` in `tests/cluster/coordinator/test_look_ahead.py`, and `test_internal_error_in_a_plan_is_flagged` in `tests/local/test_deadline.py`.

**Cost.** None.

# A missing result exited as bad input

**Found by** an independent test of the clients.

**Symptom.** Most commands exited with 2 for a grid without a result or an unpublished case, where 1 is documented.

**Cause.** Every 404 counted as bad input, and nothing in the reply told an unknown name from a missing result.

**Fix.** The error body has `has_no_result`, for which the client raises `NoResultError`, a kind of `NotFoundError`.

**Test.** `test_missing_result_exits_with_1_and_an_unknown_name_with_2` in `tests/service/test_command_outputs.py`.

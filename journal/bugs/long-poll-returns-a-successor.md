# A shared long poll could return the successor of a deleted case

**Found by** an independent test of request histories, by reading; reproduced in a unit test.

**Symptom.** Two requests waited for one case ID while its grid was deleted and added again. The one with `Tdopf-Expected-Case` got the new grid's case instead of 404.

**Cause.** A shared read checks only the header of the request that started it.

**Fix.** `get_case` checks each request's header against the shared value, as `get_contingencies` does.

**Test.** `test_shared_read_does_not_return_the_successor_of_an_expected_case` in `tests/service/test_long_poll.py`.

# An operator's limit rows made the forecast miss its deadline

**Found by** an independent test of contributions.

**Symptom.** Two valid rows for each of 100 feeders made a submission with 96 offsets take 42-54 s.

**Cause.** Each feeder's inherited rows were checked against its circuit in every interval, without a time limit, although their contribution had passed.

**Fix.** [Each distinct check runs once](../decisions/contributions.md#checks-of-limit-rows), and the remaining work is bounded.

**Test.** `tests/cluster/inputs/test_limit_checker.py`.

**Cost.** Contributions beyond the bounds are excluded. Their records and rows have new optional fields.

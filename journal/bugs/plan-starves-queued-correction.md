# A slow plan made the correction behind it miss its deadline

**Found by** an independent test of the single deadline. b9ffad89 published the correction, because its plan ended at 40% of the
deadline.

**Symptom.** A forecast had its result after 1 s, and waited for its plan until 28.5 s. A correction that needs 0.5 s ended
`missed_deadline` in the queue.

**Cause.** A grid's forecasts run in sequence, and the budget knew only the running one's deadline.

**Fix.** Once a queued forecast has used a quarter of its own deadline, the leader preempts the running case, which publishes its
incumbent as soon as it has one. Preempting at once would cost every forecast of a burst its plan and its N-1 passes.

**Test.** `test_queued_case_waits_only_for_an_incumbent` in `tests/local/test_deadline.py`.

# A fault campaign ended without a successful withdrawal

**Found by** a run of the whole test suite on a saturated machine.

**Symptom.** The campaign's coverage check failed. No guarantee was violated.

**Cause.** The workload withdraws a case just after submitting it, and gets 409 if the case is published first. Every withdrawal of that run lost this race.

**Fix.** A cycle submits and withdraws up to four times, until a withdrawal succeeds. Each attempt is recorded and checked, and the coverage check is unchanged.

**Test.** The campaigns in `tests/cluster/history/`, which require a successful withdrawal.

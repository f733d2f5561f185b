# Congestion of a double circuit was called `voltage`

**Found by** an independent test of N-1 security.

**Symptom.** Load behind two equal lines at their ratings was shed with the cause `voltage`.

**Cause.** The cause was computed from the published shadow prices. Those of equal parallel branches are null, since only their
sum is unique.

**Fix.** It uses the solver's multipliers, whose combined effect on the bus prices is unique.

**Test.** `test_equal_parallel_branches_are_congested` in `tests/results/test_shedding_causes.py`.

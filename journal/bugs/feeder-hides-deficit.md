# An overloaded feeder hid a deficit behind a tight angle limit

**Found by** an independent test of the solver. 09ab128 has it too.

**Symptom.** Behind branches of 0.001 pu with angle limits of 0.026 degrees, 40 MW were missing. The verdict named only an overloaded feeder.

**Cause.** The search turns that shortage into an excess of 4e-4 rad, whose penalty was below the barrier's when the feeder's certificate ended it. No further search followed
a verdict without a transmission cause. A search of the transmission network alone then stalled: it took the point for unpenalized, because it tested only the imbalances,
and raised the proximal term that stops the controls.

**Fix.** If the master's constraints are violated at a verdict on feeders alone, a search without the feeders' limits follows, and its causes are added.
The test for an unpenalized point includes the branch limits.

**Cost.** Seven more iterations in three of seven verdicts on feeders, with 60 feeders.

**Test.** `test_deficits_behind_tight_angle_limits_are_listed_beside_an_overloaded_feeder` in `tests/solver/test_verdicts.py`.

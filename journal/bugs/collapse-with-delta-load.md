# A collapsed feeder with a delta load can get no verdict

**Found by** `test_collapsed_feeder_is_the_cause`, which passed on two machines and failed on a third, at 40 times the load.

**Symptom.** The case ends as `did not converge`, naming the feeder, instead of `infeasible`. Of the whole scales from 10 to 129, 19 fail, all between 19 and 49.
The test's two wye loads have a verdict at all 120. A delta load of model 1 fails too, at 4 of 21 scales.

**Cause.** Partly traced. All four searches diverge within four iterations. After the first step, the feeder's anchor voltage is 1.7 to 1.8 pu, at a bus voltage of 0.99 pu.

**Failed attempts,** in the last search and on five failing cases. A `cold_barrier` of 1e4 gave two verdicts. A `feeder_step_limit` of 0 or 1 gave none.

**Fix.** The diagnosis began at a power flow that had not converged. Such a cold start now raises the load in 30 steps of 11%, each from the last solution.
Of 64 cases with delta loads of models 1 and 3, 32 had no verdict before, 7 with steps of 25%, and none now. The step was chosen on those cases.

With emergency limits, a feeder whose standalone solves diverge at 1 pu and at its bus's highest voltage now counts as collapsed, also with a jump at `vlowpu`,
and the collapse test precedes the other runs. That takes 24 to 37 iterations instead of 110 to 360. One of 21 such cases still has no verdict: its loads have a power flow below `vlowpu`, which no run reaches.

**Test.** `test_collapsed_feeder_is_the_cause`, and `test_collapse_without_shortage_is_named_after_one_run`.

# A collapsed feeder with a delta load can get no verdict (open)

**Found by** `test_collapsed_feeder_is_the_cause`, which passed on two machines and failed on a third, at 40 times the load.

**Symptom.** The case ends as `did not converge`, naming the feeder, instead of `infeasible`. Of the whole scales from 10 to 129, 19 fail, all between 19 and 49.
The test's two wye loads have a verdict at all 120. A delta load of model 1 fails too, at 4 of 21 scales.

**Cause.** Partly traced. All four searches diverge within four iterations. After the first step, the feeder's anchor voltage is 1.7 to 1.8 pu, at a bus voltage of 0.99 pu.

**Failed attempts,** in the last search and on five failing cases. A `cold_barrier` of 1e4 gave two verdicts. A `feeder_step_limit` of 0 or 1 gave none.

**Test.** That test keeps the scales outside this range, and is expected to fail on all scales from 18 to 49 together.
`test_collapsed_feeder_with_a_delta_load_is_named` asserts what holds at its former scales of 20 and 40.

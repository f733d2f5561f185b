# A feeder in voltage collapse failed the grid, even with `[shortage]`

**Found by** the project's own tests of verdicts, and an independent sweep with one absurd feeder among five.

**Symptom.** With `[emergency_limits]` and `[shortage]`, a feeder without a power flow left the whole grid without a result.

**Cause.** A failed standalone solve counted as an unavoidable excess of every kind. The feeder then had no bounds, and a feeder with
a priced emergency excess may not shed load. Every cold start also began at the whole load, where the power flow diverges.

**Fix.** Under `[shortage]`, a feeder without a power flow at 0.95 to 1.05 pu, or with a node below 0.5 pu that shedding would raise, keeps every emergency limit
that it meets without load, and may always shed. Its cold start halves the served load until the power flow converges above 0.85 pu.

**Cost.** A feeder that was published below 0.5 pu now sheds load instead. Between 0.5 pu and its emergency limit, it still sheds none.
The price of its excess is that of its forecast load, so it can shed somewhat more than its emergency limit needs: to 0.913 instead of 0.9 pu at 25 times its load.

**Test.** `test_collapsed_feeder_sheds_what_it_must` and `test_random_feeder_state_costs_no_other_load`.

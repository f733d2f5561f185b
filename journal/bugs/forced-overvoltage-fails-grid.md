# One feeder's overvoltage failed the grid, even with `[shortage]`

**Found by** an independent test of switching with constrained transmission voltages.

**Symptom.** A generator bus was scheduled at 1.04 pu, and a feeder's regulator stood at 1.075. With `[emergency_limits]` and `[shortage]`,
the case was `infeasible` after 293 iterations, with a reactive surplus of 94 Mvar as its reason. With `[shortage]` alone, any feeder that
exceeded a limit even without load failed the grid too.

**Cause.** An emergency limit that a feeder meets at 1 pu was a constraint, on the assumption that shedding can always meet it. Shedding
cannot lower a voltage. In the diagnosis, that limit outweighed the network's balances, so the reason named the bus and not the feeder.

**Fix.** [A search in which the network takes precedence](../decisions/local-trouble.md) finds such feeders. With both tables, their excess is
unavoidable. With `[shortage]` alone, they are de-energised. With `[emergency_limits]` alone, the reason names the feeder.

**Cost.** Such a case takes 30 to 95 iterations in every interval, because no result carries the finding. Any other verdict that involves feeders
takes one more search.

**Test.** `tests/solver/test_local_trouble.py`.

# An idle island that lost one generator kept the ramp limits of the others

**Found by** an independent test of the fixes for transmission models, as a regression.

**Symptom.** An outage left two units at 80 MW with a shunt load of 2 MW and a DC inverter. The unit with a minimum output was shut
down, the other had to stay above 70 MW, and the whole grid was `infeasible`. A DC export of 10 MW had the same effect.

**Cause.** The ramp exemption tested again whether the island is idle, after the shutdown that had ended that state.

**Fix.** The forecast records the generators that were shut down, and their AC islands count as idle for the exemption.

**Test.** `test_idle_island_that_loses_a_generator_has_no_ramp_limit_that_prevents_its_balance` in `tests/local/test_islands.py`.

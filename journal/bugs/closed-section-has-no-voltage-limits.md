# A section that a forecast energised had no voltage limits

**Found by** an independent test of feeders. A load at 0.91 pu was published without a violation, because the model also had an open earthing switch.

**Cause.** The section's limits came from the no-load voltages with every open line closed. That circuit was shorted, so no node was a phase.

**Fix.** [Each state derives its own limits](../decisions/switched-circuits.md). A row that shorts a supplied phase is refused.

**Test.** `tests/local/test_random_switch_states.py`, section "transferable lateral".

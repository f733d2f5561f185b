# A transformer behind an open switch made a three-wire feeder infeasible

**Found by** an independent test of feeders. Every forecast failed by a voltage to ground of an ungrounded section.

**Cause.** The limits of the circuit with everything closed, which the transformer grounded, applied to every energised node. Likewise, opening the line to a grounding bank kept the limits to ground, and added none between phases.

**Fix.** [Each state derives its own limits](../decisions/switched-circuits.md) and floating neutrals. A row that leaves a DER or a constant-power load of the model on a floating neutral is refused.

**Test.** `tests/local/test_random_switch_states.py`, section "grounding bank", and `test_unsolvable_state_is_refused_by_its_row`.

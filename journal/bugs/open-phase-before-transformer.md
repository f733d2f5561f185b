# One blown fuse before a three-phase transformer failed the whole grid

**Found by** an independent test of feeders. The table was accepted, and the release check failed on NaN voltages.

**Cause.** The search for open phases joined all nodes of a series element, so a transformer downstream "supplied" the open phase.

**Fix.** The check uses the state's [no-load voltages](../decisions/switched-circuits.md), and refuses the row. It names a closing row first, such as a single-phase tie that feeds a three-phase section.
Of 1,392 single-phase lines of EPRI J1, 14 are refused.

**Test.** `test_unsolvable_state_is_refused_by_its_row`, and `tests/local/test_random_switch_states.py`, which accepts a refusal only if the engine shows an open phase or a short circuit.

# A regulator behind an open switch was imported at its highest tap

**Found by** an independent test of formats. Closing the tie made the grid infeasible at 1.08 pu. A controlled capacitor likewise took the state that its control chooses at 0 V.

**Cause.** The engine runs the controls of de-energised devices.

**Fix.** After each solution, including the model's own, the import reverses the moves of every device without voltage.
The settings that the controls reach with the section supplied were rejected: they depend on which ties are closed, and a de-energised tap changer does not move.

**Test.** `test_de_energised_devices_keep_their_stated_settings`.

# Scripts with an open ungrounded capacitor did not replay

**Found by** an independent test of the importers, in random feeders.

**Symptom.** The engine gave NaN or voltages up to 26 pu off for the exported script, or the import failed with an unrelated message.

**Cause.** A capacitor whose steps are all open has no admittance, so the star point of an ungrounded one makes the engine's matrix
singular, unless a terminal is open too. The engine reports convergence, with stale or arbitrary voltages, on which the controls act. This arose in two ways:

- The script disabled the `CapControl` objects with `BatchEdit`, and any edit of one closes its capacitor's terminal. Nothing opened a de-energised bank again.
- The model itself had `states=[0]` on such a bank. Whether it imported was chance, and one import had a regulator at its top tap for that reason.

**Fix.** The script uses `Disable`. The import opens such a bank's terminal for each `Solve`. The exported script runs after the unchanged
model, so it opens the terminal too, restarts the iteration, and restores every switch, since arbitrary voltages also blow the fuses of loads.

**Rejected.** A first fix refused all such models, although 09ab128 had imported many correctly.

**Cost.** A model that disables a control after a singular `Solve` is still refused. The engine's setting of that device is arbitrary.

**Not fixed.** The engine corrupts its heap on a `Fuse` with `action`, also on the model alone.

**Test.** `tests/formats/opendss/test_ungrounded_capacitors.py`.

# `Set Mode` made the import refuse an ungrounded capacitor

**Found by** an independent test of the clients.

**Symptom.** A model that solves, and then runs `Set Mode=daily` or `Reset`, was refused if a `CapControl` had opened an ungrounded bank.
The `Open` command that the message advised did not help.

**Cause.** Resetting a `CapControl` closes the bank's terminal but none of its steps, which makes
[the engine's matrix singular](open-ungrounded-capacitor.md).

**Fix.** The import opens that terminal again after the reset. The exported script runs after the unchanged model, whose voltages can
be NaN by then, so it restarts the engine's iteration with `Init`.

**Test.** `test_bank_that_its_control_has_opened_stays_open_after_a_reset` in `tests/formats/opendss/test_ungrounded_capacitors.py`.

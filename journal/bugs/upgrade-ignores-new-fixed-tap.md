# A new model's fixed tap was ignored after an upgrade

**Found by** an independent test of the feeder fixes.

**Symptom.** After a result of 09ab128, a model with a locked tap of 1.025 was published at 1.0 from then on.

**Cause.** That result lacks `model_setting`, so a changed model looked like a position that a forecast had stated.

**Fix.** The coordinator reads the missing values from the result's own model, for the feeders where a fixed device differs from
the new model.

`tdopf solve --initial-state` has no earlier model. A result directory holds neither its forecast nor its model, and the earlier
release's `model_digest` cannot be recomputed, so a changed model and a stated `setting` leave the same files. The command therefore
refuses, and names the device and both settings, until the forecast states one.

A later test passed that result's `devices.parquet` in place of its directory, which bypassed the check. Its column `held` identifies it, so it
is refused too. An exported or typed initial state says where a case starts, as is needed to repeat one, so it still applies, with a warning.

**Rejected.** A warning still published the outdated tap. Taking the model's setting would be wrong after a stated `setting`.

**Cost.** A local series that had stated a fixed device's `setting` must state it once more after the upgrade.

**Test.** `tests/cluster/coordinator/test_model_settings.py`, and `test_command_needs_the_setting_of_a_fixed_tap_of_unknown_origin` in
`tests/local/test_initial_state.py`.

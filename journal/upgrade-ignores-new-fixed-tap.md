# A new model's fixed tap was ignored after an upgrade

**Found by** an independent test of the feeder fixes.

**Symptom.** After a result of 09ab128, a model with a locked tap of 1.025 was published at 1.0 from then on.

**Cause.** That result lacks `model_setting`, so a changed model looked like a position that a forecast had stated.

**Fix.** The coordinator reads the missing values from the result's own model, for the feeders where a fixed device differs from
the new model.

**Cost.** `tdopf solve --initial-state` has no earlier model, and carries such a result's settings over.

**Test.** `tests/cluster/coordinator/test_model_settings.py`.

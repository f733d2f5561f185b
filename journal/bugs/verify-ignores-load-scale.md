# `tdopf verify` accepted an edited `load_scale`

**Found by** an independent test of head measurements, as a lead.

**Symptom.** A result passed with any `load_scale` or `disconnected_mw`, although exports take their loads from the first.

**Cause.** The digest omits optional columns, and the check used its own recomputed values without comparing them.

**Fix.** Both columns are compared with those values. The manual now names the columns that only repeat an input, and are not compared.
The first version refused a result of b9ffad89 with a measurement and an open switch, whose `disconnected_mw` lacks the scale. That column is therefore not compared for another model digest, which already has a warning.

**Tests.** `test_edited_live_column_is_rejected` and the next.

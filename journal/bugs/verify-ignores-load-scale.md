# `tdopf verify` accepted an edited `load_scale`

**Found by** an independent test of head measurements, as a lead.

**Symptom.** A result passed with any `load_scale` or `disconnected_mw`, although exports take their loads from the first.

**Cause.** The digest omits optional columns, and the check used its own recomputed values without comparing them.

**Fix.** Both columns are compared with those values. The manual now names the columns that only repeat an input, and are not compared.

**Test.** `test_edited_live_column_is_rejected`.

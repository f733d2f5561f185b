# An export repeated a model's byte-order mark

**Found by** an independent test of the feeder fixes.

**Symptom.** With a byte-order mark before `Set` and a Windows-1252 byte elsewhere, the engine refused every `set` of the script.

**Cause.** The mark was recorded as part of the first word's spelling.

**Fix.** It is removed first.

**Test.** `test_script_omits_the_byte_order_mark_of_a_windows_1252_model`.

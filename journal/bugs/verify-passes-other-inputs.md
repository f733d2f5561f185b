# `tdopf verify` passed a result of other inputs silently

**Found by** an independent review of the release check.

**Symptom.** A result passed against a forecast whose optimum cost a quarter of it.

**Cause.** The digests of the model and the forecast were compared only after a failure.

**Fix.** They are always compared, and the verdict says that the result was solved for other inputs. The exit status stays 0: a table that is
saved again has other bytes, and a newer importer gives the same files another model digest, so a failure would refuse right results.

**Test.** `test_result_of_other_inputs_does_not_pass_silently` in `tests/verification/test_stored_result.py`.

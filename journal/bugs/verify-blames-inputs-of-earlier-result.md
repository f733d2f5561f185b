# `tdopf verify` blamed the inputs of an earlier release's result

**Found by** an independent test of the feeder fixes.

**Symptom.** It said that a result of 09ab128 was solved for another model version, although the files were unchanged.

**Cause.** A model's digest covers its format version.

**Fix.** The warning says that an earlier release solved it. The digests cannot be compared, so it stays a warning.

**Test.** `test_digest_of_an_earlier_release_is_not_attributed_to_another_model`.

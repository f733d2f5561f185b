# An upgrade refused a model whose regulator never moves

**Found by** an independent test of the feeder fixes.

**Symptom.** A stored model with a held or locked regulator of `NumTaps=33` got 409, although a new import gave the same result.

**Cause.** The check read only the tap range from the element index.

**Fix.** The range selects feeders, whose blobs then show whether the device is optimized and its tap lies between the stored
positions.

**Cost.** Each gateway reads those feeders once per model version.

**Test.** `test_only_an_affected_model_is_reported`.

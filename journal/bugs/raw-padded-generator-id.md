# A padded RAW generator lost its ramp origin after an upgrade

**Found by** an independent test of the transmission fixes. After `grid add` of an unchanged file with the `ID` `' 1'`, forecasts failed with
"the ramp origin of gen.1 is unknown", and `tdopf diff` showed the generator in one result only.

**Cause.** The importer had changed the identifier from `B1-G 1` to `B1-G1`, and results match their generators by identifier.

**Fix.** The identifier is spelled as in earlier releases, and `B1-G1` is the generator's name. Tables can use either.

**Test.** `test_padded_generator_keeps_the_identity_that_stored_results_have` in `tests/formats/raw/test_raw_statuses.py`.

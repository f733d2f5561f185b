# The importer read OpenDSS properties that the engine ignores

**Found by** a search for intermittent test failures: `test_tokenizer_matches_the_engine` failed with 2 of 31 random seeds.

**Symptom.** `Edit Load.a kw=(100 2 *) , kvar=77` gave 77 kvar. On the original file, the engine ignores `kvar=77`.

**Cause.** After a named value in quotes or brackets, the engine takes a delimiter only if it follows directly. After whitespace,
the delimiter belongs to an empty token, and an empty value ends the command. `parse_parameters` skipped that whitespace.

The test is derandomized, but Hypothesis also draws the constants of every imported source module. So its examples changed with
the source, and with the tests that ran earlier in the same process. `tests/conftest.py` now omits those constants.

**Fix.** `parse_parameters` reads that delimiter as the engine does. The two agree on 1.6 million generated lines, of which 304 differed.

**Cost.** A stored model with such a line keeps the extra properties until its grid is added again.

**Tests.** `test_spelling_does_not_change_the_result` and the explicit examples of `test_tokenizer_matches_the_engine`, in
`tests/formats/opendss/test_script.py`.

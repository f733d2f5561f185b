# An interrupted restoration replaced a token, and nothing said so

**Found by** an independent test of the operator's tools. The submitter got 401 after a repetition that printed no warning.

**Cause.** The token was replaced before the copy, and reported after it. A repetition cannot tell the replacement from an earlier rotation.

**Fix.** The warning precedes the write. So do those of `resume`, and a restoration now also warns when it revokes the named tokens.

**Test.** `test_replacement_of_a_token_is_reported_before_it_takes_effect`.

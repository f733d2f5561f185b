# A derated branch was `secure` at 187% of its rating

**Found by** an independent test of N-1 security.

**Symptom.** A forecast derated one of two lines from 150 to 70 MVA. Neither had a rating B or C. The result was `secure`, with
131 MVA after the other line's outage.

**Cause.** `override_ratings` copied the model's rating A, even an infinite one, into the absent B and C before it applied the
forecast.

**Fix.** `Branches.follows_rating_a` marks each such rating, and `select_rating` gives it the forecast's A. A stated rating that
equals A counts as absent: stored models cannot tell the two apart, and it grants no emergency margin.

**Kept.** A priced overload of the intact network may still reach the model's rating, as documented, since the result then lists
it. Lowering that bound too would have turned such results into shedding.

**Test.** `test_branch_without_an_emergency_rating_has_the_forecasts_rating_after_an_outage` in
`tests/formats/grid/test_security_table.py`. The earlier test there asserted the wrong ratings.

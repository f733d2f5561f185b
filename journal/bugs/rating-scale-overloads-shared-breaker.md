# A raised rating overloaded a shared CGMES breaker

**Found by** an independent test of the clients.

**Symptom.** A breaker of 210 MW fed a generator of 100 MW and a returning line of 100 MVA. With `rating_scale` 1.3, it carried 229 MW.

**Cause.** The import reserved the line's rating within the breaker's limit, but a forecast could raise that rating.

**Fix.** The model stores the reserved rating, and a forecast's rating ends there.

**Test.** `test_branch_that_returns_behind_a_shared_breaker_stays_within_its_rating` in `tests/formats/powsybl/test_cgmes_terminal_limits.py`.

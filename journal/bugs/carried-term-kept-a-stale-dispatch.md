# A carried proximal term kept a stale dispatch

**Found by** an independent test of the solver's changes, before any release had the term.

**How it showed.** On `case1803_snem__api`, after a tripped generator had returned, the same forecast cost 12-15% more than from a cold start, in three consecutive solves and without a warning.

**Cause.** A [large network's solve](../decisions/partial-screenings.md) can begin with a proximal term at the last dispatch. Its passes end when the rows are accurate, which a short step makes them. Nothing compared the cost with that of a run without the term.

**Fix.** The pricing run is such a run. If its gain exceeds the tolerated gap, a partial screening of its end gives the penalties that its rows hide. If the rest of the gain, or half of it, still exceeds that gap,
the passes are repeated without the carried term, and the better solution is published. A failed pricing run has the same effect.

**Test.** `test_carried_proximal_term_does_not_keep_the_dispatch_of_another_forecast`.

**Cost.** A repetition takes about 30 iterations and two or three complete screenings. Three networks of 793-2,869 buses, whose tolerated gap is small, repeated five of fifteen warm solves, and the next ones were undamped.
Their warm medians rose from 20-29 iterations to 38-54; those of b46a3660 are 39-66. The figures of those networks in the decision precede this fix.

# An advisory interval published 30,000 $/MWh for an offer of 50

**Found by** an independent review of the design: the documented cap is 5,050.

**Cause.** The opportunity cost was capped only at the planned output, and its quadratic term was not.

**Fix.** The slope is limited so that the cap holds over the whole range, also once the plan's ranges are dropped. The flatter offer let a night's dispatch fall back into its other minimum, so such a unit gets a range of a fifth of its ramp. See [the decision](../decisions/followable-plan.md).

**Test.** `test_price_stays_within_the_cap_before_a_surplus` in `tests/local/test_followed_plans.py`.

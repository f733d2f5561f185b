# A plan's terms shed a feeder's load

**Found by** an independent review of the design: 6.6% of a servable load.

**Cause.** The check of the terms counted only the buses' own shed load.

**Fix.** One acceptance test covers the shed load of buses and feeders, emergency limits and prices. Other excesses are named in a warning. See [the decision](../decisions/followable-plan.md).

**Test.** `test_no_load_of_a_feeder_is_shed_for_a_later_surplus` in `tests/local/test_followed_plans.py`.

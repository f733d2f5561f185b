# A case without its plan took a battery's wear costs for its whole offers

**Found by** an independent test of look-ahead in closed loop: energy worth 200 $/MWh was sold for 50.

**Cause.** Only the plan added the value of the final energy.

**Fix.** `model/advisory.py` adds it in every solve of a forecast with advisory intervals. That forecast now has a plan too. Its first version emptied the battery to absorb part of a surplus that lost its interval anyway, so a plan spends nothing on such an interval. See [the decision](../decisions/followable-plan.md).

**Test.** `test_wear_offers_add_to_the_value_of_the_energy` in `tests/local/test_followed_plans.py`.

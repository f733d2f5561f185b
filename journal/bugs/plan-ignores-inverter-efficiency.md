# The plan ignored `EffCurve`

**Found by** an independent test of look-ahead in closed loop: the battery was empty one interval before its feeder's peak ended.

**Cause.** It took only `%EffCharge` and `%EffDischarge`, and subtracted the idling loss after them.

**Fix.** The efficiencies are the lowest that `advance_stored_energy` gives at six powers. The plan therefore underestimates such a battery's energy, by up to 15% with the manual's curve. Its offers use the same efficiencies: with the nominal ones, the closed loops showed full batteries that cycled for no gain. See [the decision](../decisions/followable-plan.md).

**Test.** `test_battery_has_the_energy_for_the_whole_peak_of_its_feeder` in `tests/local/test_followed_plans.py`.

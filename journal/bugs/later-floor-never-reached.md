# A battery never reached a later `min_stored_kwh`

**Found by** an independent test of look-ahead in closed loop: 326 of 400 kWh, without a warning.

**Cause.** The plan applied a floor to its interval's end. Once that interval was binding, nothing made the battery charge.

**Fix.** A floor applies from its interval's start. With uneven offsets that gave only 386 kWh, because the floor appeared one interval before it began. So the battery is now within one interval's charge of it at the preceding offset. See [the decision](../decisions/followable-plan.md).

**Test.** `test_battery_has_a_later_floor_when_that_begins` in `tests/local/test_followed_plans.py`.

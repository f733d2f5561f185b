# A battery that charged from empty took no share of an outage

**Found by** an independent test of N-1 security.

**Symptom.** The result was `unresolved`, with false deficits. With 1 kWh in the battery, the same dispatch was `secure`.

**Cause.** Its energy lowered `p_max_mw` to 0, by which screening and its check recognize a dispatchable load.

**Fix.** Both let every battery take part.

**Test.** `test_battery_that_charges_from_empty_takes_a_share_of_an_outage` in `tests/local/test_transmission_batteries.py`.

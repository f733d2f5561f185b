# A negative reserve offer was refused

**Found by** an independent test of the file formats.

**Symptom.** `mpc.reserves.cost` of -1 was refused, although MATPOWER accepts it.

**Cause.** Three readers required offers of at least 0, and the solver capped each award at the requirement, which is right only
for those.

**Fix.** The case, the table of offers and forecasts accept any finite offer. The cap does not apply to a negative one.

**Test.** `test_negative_offer_is_paid` in `tests/local/test_reserves.py`.

# A reserve zone without a requirement had the price 0

**Found by** independent tests of N-1 security and of features in combination.

**Symptom.** The price was 0, although one more MW cost 7 $/h.

**Cause.** Such a zone has no row, so its multiplier stayed 0. Any value up to the cheapest offer is valid.

**Fix.** The price is null, like any other that the optimum does not determine, unless awards for other zones already cover the
next MW.

**Test.** `test_forecast_changes_requirements_and_offers` in `tests/local/test_reserves.py`, which had asserted 0.

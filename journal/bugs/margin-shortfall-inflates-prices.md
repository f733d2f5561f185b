# A margin's shortfall entered the prices

**Found by** an independent test of the margins, with finite differences.

**Symptom.** On `case24_ieee_rts` at 96.3% load, a bus had 23,268 $/MWh, where the published cost rose by 10,250-10,690.

**Cause.** The outage was restored, but no dispatch reached its required margin. It paid for the shortfall to the end, and no published cost includes that.

**Fix.** Up to 500 buses, a solved outage that pays for a shortfall loses its rows. If it then collapses, it gets them again and keeps them.

**Test.** `test_price_omits_the_shortfall_of_a_margin_that_is_out_of_reach`.

**Open.** In that last case, and above 500 buses, the shortfall is still in the prices. `security_limits` then has the margin at its full price. No test shows that.

**Cost.** One further pass. The 123 random networks keep their 201 outages without a power flow.

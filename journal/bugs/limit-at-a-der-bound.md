# A limit at a DER's bound had an arbitrary price

**Found by** a review of the documented limitations.

**Symptom.** A line rated exactly at its DER's output had a `shadow_price` of 0.0026 $/h per A, between one-sided derivatives of 0 and 0.076.
The DER's own price was as arbitrary, between 82.8 and 93.6 $/MWh.

**Cause.** The limit and the bound can exchange their multipliers. They act on different quantities, and are dependent only through the other active
limits, so [comparing phasors](non-unique-feeder-prices.md) cannot find them.

**Fix.** `feeder/price_probe.py` tightens each DER's bounds by a random 10⁻⁶ to 10⁻⁵ of their range, and compares the feeder's Newton steps with and without
that. A price that changes by more than 1% is null. The boundary voltage moves so that the feeder's voltage gradient stays the same; otherwise a limit
that the master's voltage satisfies would look redundant. In the example, the price is null within 10⁻⁷ of the coinciding rating, and is that side's
derivative from 10⁻⁶ on.

The response is linear, so it exceeds the true interval. At the exact coincidence, a voltage limit whose price varies by only 0.14% is null too.

**Failed attempt.** Scaling each bound's slack and dual alike has the force of a shift, and needs no second problem. It also scales the curvature of an
apparent-power circle, which withheld 13 DER prices of an IEEE 123 feeder.

**Check.** In 12 intervals of the real day and 12 of the as-found day, each with 200 feeders, the probe withheld none of 33,680 limit prices.

**Cost.** One more factorization for each feeder with a binding limit: 2-4% of a warm interval's CPU time. No setpoint changes.

**Test.** The last three tests in `tests/local/test_feeder_prices.py`.

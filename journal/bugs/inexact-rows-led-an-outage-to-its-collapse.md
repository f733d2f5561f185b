# Inexact rows led an outage to its collapse, and the passes cycled

**Found by** an independent test of the solver's changes.

**How it showed.** A cold solve of `case793_goc` at 90% of its load, with `[shortage]` and `rating_scale = 1.5`, took 230 iterations and published 17 unpriced undervoltages of 0.76 pu after the outage of `gen.67`. Its status, `unresolved`, was true.

**Cause.** Above 500 buses, a new row is inexact until a screening shows its error. Near a collapse, its gradient can point the wrong way. The next pass left the outage without a power flow, so its rows were dropped before they had an error.
The pass after that restored the power flow, and the same inexact rows returned.

**Fix.** If an outage loses its power flow although it has rows, its later new rows in that solve count their excess as their error. So they are exact from the start.

**Test.** `test_outage_that_collapses_under_its_own_rows_ends_without_an_unpriced_excess`. With 1% of noise per bus, 13 of 14 seeds had an unpriced excess of 0.11 pu after 209-223 iterations; now none has one, after 89-119.

**Cost.** On 42 seeds near the full load, the iterations changed by -17 to +35, and the outages without a power flow were the same or fewer. One cold solve each of `case13659_pegase` and `case19402_goc` left two and four, as before.

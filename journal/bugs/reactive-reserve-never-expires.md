# The reactive reserve never expired

**Found by** a review of the state that passes between forecasts.

**Symptom.** After the load had grown until two outages had no power flow at any dispatch, every forecast cost 6.3% more than a cold solve. Warm solves of `case24_ieee_rts` also kept a reserve that cold ones did not need.

**Cause.** The warm start carried the count of tolerated collapses from the lighter forecast, and each screening above that count renewed the reserve's twelve solves.

**Fix.** Nothing renews the reserve, and the count expires with it. A network of up to 500 buses inherits neither. An outage counts toward the reserve only once it has no [margin](collapsing-outage-gets-no-redispatch.md).

**Tests.** `test_reactive_reserve_expires_with_the_collapses_that_another_forecast_tolerated`, `test_reactive_reserve_is_held_unless_its_use_is_cheap`, `test_abandoned_outage_is_tried_again`.

**Cost.** A large network can still hold a useless reserve for twelve solves.

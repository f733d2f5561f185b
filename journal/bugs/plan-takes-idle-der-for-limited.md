# The plan took a DER that had been idle at a high offer for one at a limit

**Found by** a lead of an independent test of look-ahead, from reading. After its offer fell, the first plan left it idle.

**Cause.** The last result's bus price was compared with the present offer.

**Fix.** A DER counts as limited only if its own price in that result was well below that of its bus.

**Test.** `test_der_that_was_idle_at_a_high_offer_is_available_after_that_falls` in `tests/solver/plan/test_reduced_feeders.py`.

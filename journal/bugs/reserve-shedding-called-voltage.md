# Load that was shed to hold reserve was called `voltage`

**Found by** an independent test of N-1 security.

**Symptom.** With a reserve price above the lost-load price less the offer, 30 MW were shed with the cause `voltage`.

**Cause.** Awarded reserve counted as spare generation that the network withholds.

**Fix.** An award is subtracted from the top of a generator's headroom, so the cause is `capacity`.

**Test.** `test_load_that_is_shed_to_hold_reserve_lacks_capacity` in `tests/results/test_shedding_causes.py`.

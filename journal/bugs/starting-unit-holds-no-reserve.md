# A unit below its minimum load held no reserve

**Found by** an independent test of features in combination.

**Symptom.** A CGMES unit of two machines returned from 0 MW, and its zone's requirement made the case `infeasible`. A single
generator in that state holds reserve.

**Cause.** A start fixes the unit's range at its ramped output, from which the headroom was taken.

**Fix.** `UnitRange.capacity_mw` keeps the maximum for the solver and the release check.

**Test.** `test_unit_that_ramps_toward_its_minimum_holds_reserve` in `tests/local/test_reserves.py`.

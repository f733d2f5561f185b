# A reserve award exceeded `ramp_10`

**Found by** an independent test of the file formats.

**Symptom.** A unit with `ramp_10` 25 was awarded 100 MW. Only the import warned.

**Cause.** The importer omitted the bound that MATPOWER's `toggle_reserves` applies.

**Fix.** It bounds `max_mw`, and is stored, so that a forecast's `reserve_max_mw` cannot lift it.

**Test.** `test_ten_minute_ramp_bounds_an_award` in `tests/local/test_reserves.py`.

# A gap drained a transmission battery below its floor

**Found by** an independent review of the design.

**Symptom.** After an hour without a result, a battery with a floor of 20 MWh had 0.

**Cause.** The carried energy was clipped at 0.

**Fix.** It stops at the floor of the result that set the power, which `batteries.parquet` now states. The new forecast's floor
would be wrong: raising it would create energy. An earlier result has the model's.

**Test.** `test_battery_stops_at_its_floor_during_a_gap` in `tests/local/test_transmission_batteries.py`.

**Feeders.** An independent test of this fix found the same for a `Storage` with a forecast's `min_stored_kwh`, which `ders.parquet` now
states. `test_storage_stops_at_the_floor_of_its_setpoint_during_a_gap` in `tests/local/test_stored_energy.py` shows it.

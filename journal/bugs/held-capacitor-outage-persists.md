# One interval's outage of a fixed capacitor lasted for ever

**Found by** an independent test of feeders. After one `in_service=false`, every later result had the setting 0, and voltages 0.023 pu too low.

**Cause.** The row became a setting, which the next case took over, and which no solve could reverse. `true` for an open bank persisted in the same way.

**Fix.** For such a capacitor, `devices.parquet` has `resume_setting`, from which the next case starts. Returning to the model's setting would have lost an earlier forecast's `setting`.
A capacitor that the solver can move still starts from its real steps, so that `max_capacitor_moves` holds.

**Test.** `test_fixed_capacitor_returns_after_its_in_service_row`.

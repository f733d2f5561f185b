# An exported script gave a battery the model's energy

**Found by** two independent tests, of the core and of the clients.

**Symptom.** The script had `kwhstored=2000 kw=-500` for a battery that had discharged, so the engine idled it, and the feeder
drew 500 kW less than published.

**Cause.** The gateway applied the initial state only if the forecast had a head measurement.

**Fix.** It uses [the one definition of a case](screening-ignores-battery-energy.md).

**Test.** `test_exported_script_has_the_carried_energy` in `tests/service/test_changing_grid.py`.

# A case failed with `load_jump` although a capacitor could resolve it

**Found by** an independent test of the solver's fixes, before any release.

**Symptom.** At a fixed bus voltage, a load had no power flow while an optimized capacitor was open. The release check refused the case.

**Cause.** `loads_confined` kept the devices' positions.

**Fix.** A feeder that has tried all sides tries them again, and now repeats its search for positions under the loads' bounds.

**Cost.** A case that fails takes twice the attempts.

**Test.** `test_capacitor_closes_if_no_power_flow_exists_while_it_is_open` in `tests/solver/test_load_jumps.py`.

# The export of an earlier result had other loads than the result

**Found by** an independent test of the upgrade.

**Symptom.** After the upgrade, the OpenDSS script of a result of b9ffad89 had 96 kW of load where the result has 800 kW.

**Cause.** The gateway estimated the load factor from `measured_p_mw` again, by rules that had changed since.

**Fix.** The export applies the result's own `load_scale`. That also saves the estimate's power flows.

**Test.** `test_exported_loads_have_the_load_scale_of_the_result`.

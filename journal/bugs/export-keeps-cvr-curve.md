# An exported script kept the exponents of a CVR curve

**Found by** an independent test of the exports.

**Symptom.** For a load of model 4 with a `CVRCurve`, in a model that runs a yearly solution, the script gave 2,005 kW instead of the published 1,942 kW.

**Cause.** The engine's yearly solution overwrites `CVRwatts` and `CVRvars`, and snapshot mode does not restore them. The import runs no time series.

**Fix.** The script sets both for each load of model 4. **Cost.** One more line for each.

**Test.** The `cvr_curve` cases of `test_script_reproduces_the_result` in `tests/formats/opendss/test_exported_state.py`, which run the engine on the original files.

# An exported script ignored what a disabled control had left

**Found by** an independent test of the exports, and of [the fix for open loads](open-load-uninitialized-currents.md).

**Symptom.** A model solved and then disabled a control. Behind a `RegControl`, the script was 0.019 to 0.067 pu off. Behind a volt-watt `InvControl`,
a PV system delivered 315 kW instead of the published 900 kW.

**Cause.** The export considered only enabled controls. But the import runs no time series and excludes open loads, so its `Solve` can leave a device elsewhere
than the user's engine does. The second of those came with the fix for open loads.

**Fix.** The model stores the taps, steps and terminals of the devices under a disabled control, and the script sets them. A disabled `InvControl` or `ExpControl`
counts like an enabled one. A model of an earlier release must be added again.

**Tests.** The `disabled_` cases of `test_script_reproduces_the_result` in `tests/formats/opendss/test_exported_state.py`.

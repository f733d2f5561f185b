# An open load gave random taps, trips and NaN voltages

**Found by** an intermittent failure of `test_export_overrides_the_models_own_dispatch[open]`.

**Symptom.** After `Open Load.a 1`, the first solution of an exported script was wrong in 14% of runs, and NaN in 0.5%. The import solved the same model, so the imported taps and fuse states could be random too.

**Cause.** The engine injects the currents of a load with an open conductor without computing them. If the load was never solved while closed, they are uninitialized memory. NaN voltages persist until `init`. Open generators, PV systems and storage units give the same result in every run.

**Fix.** The import disables open loads during each solution, and solves again if a control closes one. It stores the switch states of such a model. The export disables open loads and runs `init` before its first solution, and restores the switch states, because the model's own `Solve` may have tripped protection.

**Open.** A grid version that an earlier release imported has no such switch states, and keeps the taps and trips of that import. Upload a model with an open load again.

**Test.** `tests/formats/opendss/test_open_loads.py`.

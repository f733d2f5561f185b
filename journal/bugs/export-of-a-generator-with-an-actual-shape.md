# An exported generator delivered 1 kW after a time series

**Found by** an independent test of the exports.

**Symptom.** A generator had a shape with `UseActual`, and the model solved in that shape's mode. The script gave 1 kW instead of the published 900 kW.

**Cause,** inferred from the engine's behaviour. The generator keeps treating its shape factor as a power in snapshot mode, where that factor is 1.

**Fix.** In a model with such a shape, the script replaces each generator with new ones. A model of an earlier release must be added again.

**Rejected.** Solving once with a unit shape needs a change of mode, which resets the switches of a model that has returned to snapshot mode itself.

**Test.** The `actual_shape` cases of `test_script_reproduces_the_result` in `tests/formats/opendss/test_exported_state.py`.

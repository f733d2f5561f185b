# `Open` with an empty parameter opened other conductors than the engine

**Found by** an independent test of [the tokenizer's fix](comma-after-a-quoted-value.md). 09ab128 misread the same line in another way.

**Symptom.** After `Open object="Transformer.t" , term=2 , cond=1`, the feeder drew 0 kW, and 601 kW in the engine.

**Cause,** inferred. The first comma gives an empty parameter, which ends an edit. `Open` continues, and reads the remaining values at shifted positions.

**Fix.** `Open` and `Close` are refused if a value follows an empty parameter, since the engine does not do what such a line says.

**Test.** `test_switch_command_with_an_empty_parameter_is_refused` in `tests/formats/opendss/test_script.py`.

# A forecast could not name a load as the model spells it

**Found by** an independent test of feeder models.

**Symptom.** `Load.İzmir` and `Load.ΟΔΟΣ` were unknown elements. The refusal of a repeated name did not name it.

**Cause.** The engine converts to lower case letter by letter; Python adds a dot above the i and writes a final sigma.

**Fix.** A name is also looked up in the engine's form, which leaves stored indexes valid. The refusal names the element.

A row of `der_costs` or `held_devices` for such a name was accepted but not applied; it now is.

**Cost.** None.

**Test.** `test_forecast_names_a_load_as_the_model_spells_it` and `test_refusal_of_a_repeated_name_names_it`.

# A forecast raised a generator above its rating

**Found by** an independent test of feeder models.

**Symptom.** A `p_mw` of 3 or a `scale` above 1 got 3,000 kW from a 500 kW generator, without a warning.

**Cause.** The only cap was `kVA`, which is infinite unless the model states it.

**Fix.** `compute_der_bounds` caps a generator at `kW`, or at `kW` × `GenMult` if that is larger. Stored models hold both values,
so the cap applies to them too.

**Cost.** A model whose `kW` is a dispatch below the rating must state the rating instead.

**Test.** `test_forecast_cannot_raise_a_generator_above_its_rating`.

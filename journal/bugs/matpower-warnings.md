# MATPOWER data and forecast loads that were published with only a warning

**Found by** a review of the documented limitations.

**Symptom.** A reversible DC line with `loss1` delivered more than it took. Load that a forecast gave to a de-energised bus
was not served.

**Cause.** Both were checked, but only warned about.

**Fix.** A line whose losses become negative within its limits is refused, and so are the forecasts of a stored model that
has one. A forecast that gives load to a de-energised bus without load in the model is refused.

The other warnings accompany right answers. Load that the model itself puts on a type 4 bus is out of service in MATPOWER
too. A unit with `Pmax` 0 and two nonzero Q limits states no power factor, so its limits are solved as written. MATPOWER
ignores fields that it does not define, and `busdc_ne` lists equipment that is not built. A concave polynomial is solved as
written. An extra forecast column is ignored only if its name resembles no real one.

**Test.** `test_invalid_dc_line_is_refused` in `tests/formats/matpower/test_fields.py`;
`test_new_load_on_a_dead_bus_is_refused`.

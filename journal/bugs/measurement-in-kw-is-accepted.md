# A head measurement in kW ordered 240 MW to be shed

**Found by** an independent test of feeders.

**Symptom.** A feeder of 300 kW reported 240. It got a `load_scale` of 1,104, and shed nearly all of that.

**Cause.** Any positive factor was accepted. Loads become impedances at a low voltage, so one exists up to the short-circuit
power.

**Fix.** `find_implausible_load_ratio` bounds the load by five times the larger of the model's and the forecast's, or 1.5 times if
the voltage collapses. Bounding the factor itself would refuse a correct measurement beside a forecast that is far too low. Line
ratings are not used, because many models have only the engine's default. The constants are a judgement, from cold-load pickup of
two to four times the load.

**Limit.** A wrong value within those bounds cannot be told from a real load.

**Test.** `test_measurement_far_above_the_feeders_load_sheds_nothing` and the next two tests in
`tests/local/test_head_measurement.py`.

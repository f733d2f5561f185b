# Curtailed PV became load without secondary costs

**Found by** an independent test of feeders.

**Symptom.** With `secondary_cost_scale = 0`, a correct measurement gave a `load_scale` of 1.2-1.36, and the setpoints overloaded
a line by up to 16%.

**Cause.** DER setpoints were carried only for movement costs, so PV counted at its available power.

**Fix.** They are always carried, and so is the bus voltage, whose absence the seeded test then showed.
 Such a grid's results now have an initial state, which changes no number without a measurement.

**Test.** `test_last_draw_gives_the_last_load` in `tests/local/test_head_measurement.py`.

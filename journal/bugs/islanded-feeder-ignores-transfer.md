# An islanded feeder ignored its switch rows

**Found by** an independent test of feeders. A 2 MW section that another feeder had taken over was also published as unserved, with its penalty.

**Cause.** A feeder that is out of service keeps the model's switch states, and an islanded one counted as such.

**Fix.** An islanded feeder follows its rows. A model before version 6 does not, so that its stored results still export.
The warning about disconnected load says that this feeder does not serve it, and `disconnected_mw` includes the `load_scale` of a head measurement.

**Test.** `test_islanded_feeder_sheds_only_the_load_that_its_switches_connect` and `test_head_measurement_scales_the_disconnected_load`.

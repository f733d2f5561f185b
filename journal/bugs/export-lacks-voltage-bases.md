# The exported script gave wrong per-unit voltages behind a closed tie

**Found by** an independent test of feeders. The volts were right, but a 480 V bus read 0.04 pu, and a bus that only a disabled line names read 7,200 pu.

**Cause.** The model computes its bases while those buses are de-energised or absent. The tests compared volts, on the result's own bases.

**Fix.** A script that closes a line sets the base of every energised bus, which adds one line per bus.

**Test.** `test_export_gives_energised_buses_their_voltage_bases`.

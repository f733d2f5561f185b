# Voltage limits applied on one of the engine's default bases

**Found by** an independent test of the clients.

**Symptom.** A 13.2 kV feeder with `CalcVoltageBases` but no `Set VoltageBases` was published at 0.95 pu of 12.47 kV, which is 0.897 pu of its own voltage.

**Cause.** The engine picks the nearest of its own default bases, and the import took that for the model's.

**Fix.** Such a bus gets the rating of the winding that feeds it, unless `SetkVBase` names it or the two agree within 0.1%.
A section with a load or DER that is rated for the default base also keeps it, since a 13.2 kV winding can feed a 12.47 kV system.

**Cost.** The per-unit voltages of such a feeder differ from those in the engine's own reports.

**Test.** `test_default_bases_of_the_engine_yield_to_the_winding_rating` in `tests/formats/opendss/test_no_load.py`.

# Storage with `%kWRated=0` got no power

**Found by** an earlier comparison of DER bounds with the engine.

**Symptom.** The unit was held at 0 kW, whereas the engine delivers its `kWRated`.

**Cause.** The engine takes 0 as no limit.

**Fix.** So does the import.

**Cost.** A model that used 0 to block a unit must disable it instead.

**Test.** `test_storage_without_a_kw_limit_has_the_power_of_the_engine`.

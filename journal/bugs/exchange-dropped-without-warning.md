# A de-energised export had no warning

**Found by** an independent test of transmission models, as a regression against 09ab128.

**Symptom.** When an outage left a CGMES boundary point without supply, the result omitted its scheduled export or import,
and no warning said so. 09ab128 refused such a forecast.

**Cause.** Exchanges had ceased to count as load, also in the warning about unserved load.

**Fix.** A warning gives the MW of exports and of imports at buses that are out of service. That about shunt conductance
now covers negative values too. A negative load and a feeder count as load, so their island is never shut down.

**Test.** `test_exchange_of_a_dead_bus_gets_a_warning` in `tests/local/test_islands.py`.

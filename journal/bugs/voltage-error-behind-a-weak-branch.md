# A feasible case failed the release check behind a small transformer

**Cause.** A feeder's stopping test took its voltage error as the balance residual times 0.1 over its whole size. Behind 30 kVA in a feeder of 25 MW, the true factor is several hundred times larger,
and the errors reached 2e-5 pu. A current limit on that branch hid the fault, because it has its own, tighter estimate.

**Fix.** The local estimate also covers voltages, through the largest impedance along the tree to a load or a DER. Like that for currents, it is capped, so it matters only to the stopping test.

| Primal residual per balance residual | By size | By currents | By path impedance |
|---|---|---|---|
| IEEE 37 | 0.04 | 0.15 | 1.0 |
| European LV | 1.7 | 0.2 | 7.1 |
| IEEE 8500 | 0.009 | 7.3 | 1.5 |

**Cost.** None was measurable: `real_day --local --feeders 100 --seed 5117 --hours 11-12 18-19` has a median of 18 and a maximum of 31 iterations before and after.

**Test.** `tests/solver/test_weak_connections.py`.

# A feeder in voltage collapse got no verdict (open with emergency limits)

**Found by** a reading of the docs.

**Symptom.** A constant-power load with `vminpu=0` beyond its feeder's capacity ended the case as `did not converge`.

**Cause.** Only limits are soft in the diagnosis, so its power flow diverged too.

**Fix.** In the diagnosis, such a load is an impedance below 0.71 pu, where a load of unity power factor behind a reactance collapses. This applies only if the feeder's
voltage minimum is higher, so the feasible set is unchanged and a certificate holds for the real loads.

| Impedance below | Verdicts of 20 |
|---|---|
| Never | 5 |
| 0.5 pu | 16 |
| 0.6 or 0.7 pu | 20 |

**Cost.** A voltage below 0.71 pu in such a reason is that of the changed loads.

**Still open.** With emergency limits every voltage is admissible at a price, so the change would alter the feasible set. When it was tried, the reason wrongly said that
the limits can hold. Those cases still end as `did not converge`, and name the feeder. In either mode the grid gets no result, because that would need load shedding.

**Test.** `test_collapsed_feeder_is_the_cause` in `tests/solver/test_verdicts.py`, and a strict expected failure in `tests/solver/test_known_verdicts.py`.

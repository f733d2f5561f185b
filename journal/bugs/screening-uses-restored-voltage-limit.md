# N-1 screening reported violations of a voltage limit that the forecast had lowered

**Found by** an independent test of [the repeated solve with a converter's whole range](lowered-voltage-limit-false-verdict.md), before any release.

**Symptom.** With `voltage_min_pu` at 0.9, voltages of 0.917 to 0.927 pu were listed as violations of 0.95.

**Cause.** Screening took the voltage limits, too, from the network of that solve.

**Fix.** It takes only the ranges of Q from it, and the buses from the forecast.

**Test.** `tests/cluster/coordinator/test_screening_limits.py`.

# A verdict omitted the feeder whose limit was its cause

**Found by** `benchmarks.infeasible --buses 300 --feeders 60 --seed 27106`. 09ab128 has it too.

**Symptom.** With a feeder's voltage minimum up to 2e-4 pu beyond its threshold, the verdict listed only a reactive deficit of 0.04 Mvar.

**Cause.** The least violation divides the conflict between the feeder's limit and the bus's balance. Whenever the balance had the larger part, the feeder's was taken for a consequence.

**Fix.** If a verdict omits such a feeder, a search without the feeders' limits follows. If it finds a feasible point, the transmission network is no cause by itself, and the feeder is listed too.

**Cost.** One more search for those verdicts.

**Test.** `test_feeder_just_beyond_its_voltage_threshold_is_listed` in `tests/solver/test_verdicts.py`.

# A healthy feeder was de-energised with an infeasible neighbour

**Found by** an independent test of the [de-energisation of feeders](../decisions/local-trouble.md), before its release.

**Symptom.** Under `[shortage]`, a feeder with an overvoltage at every bus voltage shared its bus with a healthy one. Both were de-energised, and the warning blamed both.

**Cause.** The search pulled the bus to its minimum for the first feeder, which gave the second an undervoltage of similar size. No later search tested a de-energised feeder again.
Selecting only the largest violation would not help, since that can be the healthy feeder's.

**Fix.** `solver/master/locality.py` records the sign of each de-energised feeder's voltage gradient. If both signs occur, each group is searched again without the other.
A feeder is re-energised only if a search finds a feasible point with it. Of two feeders whose voltage windows exclude each other, the one that needs the higher voltage stays.

**Cost.** Usually two more searches, only in cases with both signs.

**Limits.** A verdict of the ordinary diagnosis, which is used if `feeder_test` fails, is not tested again. Neither are the bus voltages at which emergency excesses count as unavoidable.

**Test.** `tests/solver/test_neighbour_feeders.py`.

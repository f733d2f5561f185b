# The secondary cost of a compensator with a single susceptance held its bus at 1 pu

**Found by** an independent test of the models, after compensators began to follow the solved voltage. No release had it.

**Symptom.** With `capacitiveRating = inductiveRating`, the bus ran at 1.001 instead of 1.095 pu, and `objective` was 1.9e-3 too high.

**Cause.** Size and reference came from the range at 1 pu. The size was 0.001 Mvar, although Q follows V², so a deviation cost
15 $/h per squared Mvar. Any narrow range that excludes 0 was affected.

**Fix.** A compensator's range is extended to 0, for this cost only. A range that contains 0 keeps its cost. The extent of Q between
the bus's voltage limits was rejected, because the cost would then depend on those limits.

**Test.** `tests/formats/powsybl/test_cgmes_compensators.py`.

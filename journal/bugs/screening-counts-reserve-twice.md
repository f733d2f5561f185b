# N-1 screening counts a unit's reserve twice

**Found by** an independent test of the [division of a unit](unit-split-breaks-ramp.md).

**Symptom.** With one of two machines at 190 MW, screening counted a unit of 200 MW as 290 MW, and missed a shortage of 50 MW. 09ab128 misses it too.

**Cause.** That machine's maximum is raised to its output, while the other keeps its share.

**Not attempted.** The sum of their maxima would have to be limited to `unit_range_mw` at the published outputs.

**Test.** `tests/formats/powsybl/test_cgmes_unit_reserve.py`.

**Final fix.** The [sum constraints and polygons](unit-and-curve-constraints.md) close this bug.

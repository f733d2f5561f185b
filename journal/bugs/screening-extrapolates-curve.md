# N-1 screening extrapolated a machine's capability lines

**Found by** an independent test of the [division of a unit](unit-split-breaks-ramp.md), as a regression.

**Symptom.** A machine ran at 193 MW, where its curve allows 25 Mvar. Screening gave it 81 Mvar, and called two voltage collapses solved. The
MATPOWER export had a `PMAX` of 100 MW.

**Cause.** Both use the forecast without the case's initial state, so they had the machine's share of its unit, and the lines for that range.

**Fix.** Both extend a range to the published output, and fit the lines again. Applying the initial state was rejected, because that can now refuse
the state of an earlier release's result.

**Cost.** The exported maxima of a unit's machines can sum to more than the unit's.

**Test.** `tests/service/test_refitted_curves.py`.

**Later.** The [sum constraints and polygons](unit-and-curve-constraints.md) replaced the division of units and the fitted lines.

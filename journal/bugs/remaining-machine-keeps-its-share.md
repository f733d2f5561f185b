# A unit's remaining machine keeps its share of the maximum

**Found by** an independent test of the [division of a unit](unit-split-breaks-ramp.md).

**Symptom.** One machine of a 200 MW unit gets a `p_mw` of 0, or stops while the other's curve has a corner. Without ramp limits, the other is held to
100 MW, and a case that 09ab128 published is `infeasible`.

**Cause.** Shares of the maximum move only for `in_service`, and a range ends where its capability lines leave the curve.

**Not fixed.** Without the division, each machine could deliver the whole unit's power, which is worse. Untried: a constraint on the machines' sum, and
several lines per curve, in the solver and the release check. They would replace the division before the solve.

**Test.** `tests/formats/powsybl/test_cgmes_remaining_machine.py`.

**Final fix.** The [sum constraints and polygons](unit-and-curve-constraints.md) close this bug.

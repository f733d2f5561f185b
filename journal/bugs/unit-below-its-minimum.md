# A derated machine took its unit below `minOperatingP`

**Found by** an independent test of the [division of a unit](unit-split-breaks-ramp.md), as a regression.

**Symptom.** With a `p_mw` of 0 for one of two machines, a unit with a minimum of 60 MW was published at 30 MW.

**Cause.** Available power lowers a generator's minimum, and no other machine got that share.

**Fix.** The other machines get it, in proportion to their ranges.

**Left open then.** They stay within their shares of the maximum. A minimum above the sum of those is lowered to it, as a single generator's is to its available power.

**Test.** `tests/formats/powsybl/test_cgmes_unit_minimum.py`.

**Final fix.** The [sum constraints and polygons](unit-and-curve-constraints.md) close this bug.

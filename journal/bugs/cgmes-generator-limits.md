# CGMES generator limits were changed without a warning

**Found by** an independent test of the transmission formats. It saw each of these once, and each was reproduced.

| Input | Was | Is |
|---|---|---|
| A capability curve that starts above `minOperatingP` | The minimum rose to the curve's start | The reactive limits extend towards zero output, as in pypowsybl |
| A curve that ends below `maxOperatingP` | The maximum fell | The same, since both are stated limits, with a warning. Disjoint ranges are refused |
| A curve with no reactive range at both ends | Qmin = Qmax = 0 | Refused if two straight lines enclose less than 25% of it |
| A minimum above its maximum | Swapped by pypowsybl | Refused |
| Only one of `minQ` and `maxQ` | Both dropped by pypowsybl | Kept |
| A `BatteryUnit` | Refused, although documented | A generator that is fixed at its schedule |

A generator has one upper and one lower line. No such pair has any width between two ends at which the curve has none, so
representing that curve would need more lines in the solver.

**Test.** `tests/formats/powsybl/test_cgmes_generators.py`.

**Later.** The [sum constraints and polygons](unit-and-curve-constraints.md) replaced the division of units and the fitted lines.

# A machine's available power also raised its minimum

**Found by** an independent test of the [division of a unit](unit-split-breaks-ramp.md), as a regression.

**Symptom.** A pump measured at -140 MW, with a ramp limit of 10 MW, was published at -75 MW if the forecast gave it a `p_mw` or `scale`.

**Cause.** Such a machine kept its share of both of the unit's bounds, although those columns state only a maximum.

**Fix.** It keeps only its maximum. The unit's minimum is divided around the ramp origins of all machines that are dispatched.

**Test.** `tests/formats/powsybl/test_cgmes_available_power.py`.

**Later.** The [sum constraints and polygons](unit-and-curve-constraints.md) replaced the division of units and the fitted lines.

# A capability curve that is not convex overrides a ramp limit

**Found by** random forecasts, in a check of the [division of a unit](unit-split-breaks-ramp.md).

**Symptom.** A machine measured at 155 MW, with a ramp limit of 10 MW, is fixed at 140 MW, although its curve extends to 200 MW.

**Cause.** The two lines that are inscribed in the curve cross at 140 MW. The range ends there, and takes precedence over the ramp limit.

**Not attempted.** The lines would have to be fitted to the ramp window also within the model's range.

**Test.** `tests/formats/powsybl/test_cgmes_curve_fitting.py`.

**Final fix.** The [sum constraints and polygons](unit-and-curve-constraints.md) close this bug.

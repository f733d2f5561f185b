# Dividing a CGMES unit's limits broke its machines' ramp limits

**Found by** an independent test of [the division of a unit's limit](unit-limit-applies-to-each-machine.md), as a regression.

**Symptom.** Two machines at 100 and 0 MW, with ramp limits of 10 MW and a joint limit of 150 MW, were published at 75 and 10 MW, or the case
was `infeasible`. The division of `maxOperatingP` had the same fault.

**Cause.** Both divisions preceded the ramp limits, over which a generator's range takes precedence.

**Fix.** Once the origins are known, the unit's range is divided again. Each machine first gets the near end of its ramp window, and then
an equal fraction of the window. A second test found that a `scale` for the whole unit, and a starting machine's share of the unit's minimum,
must not prevent that. A third found that summing the machines' ranges lost what a derated one gave up, so a forecast records the unit's range.

A machine with a capability curve needed two more changes. Its lines are fitted to its ramp window if that leaves its share, and the
part of a share that its curve excludes goes to the other machines instead of being lost.

**Rejected.** Fitting the lines to the whole unit's range at the import removes most of a D-shaped curve's reactive power within the share.

**Cost.** A machine with a `p_mw` in the forecast stays within that, and one with a lower `scale` than the others within its scaled share.

**Test.** `test_division_of_a_unit_keeps_its_machines_within_their_ramp_limits` in `tests/formats/powsybl/test_cgmes_terminal_limits.py`, and
`test_cgmes_curve_fitting.py`.

**Later.** The [sum constraints and polygons](unit-and-curve-constraints.md) replaced the division of units and the fitted lines.

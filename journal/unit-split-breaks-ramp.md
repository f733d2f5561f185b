# Dividing a CGMES unit's limits broke its machines' ramp limits

**Found by** an independent test of [the division of a unit's limit](unit-limit-applies-to-each-machine.md), as a regression.

**Symptom.** Two machines at 100 and 0 MW, with ramp limits of 10 MW and a joint limit of 150 MW, were published at 75 and 10 MW, or the case
was `infeasible`. The division of `maxOperatingP` had the same fault.

**Cause.** Both divisions preceded the ramp limits, over which a generator's range takes precedence.

**Fix.** Once the origins are known, the sum of the ranges is divided again. Each machine first gets the near end of its ramp window, and then
an equal fraction of the window. A second test found that a `scale` for the whole unit, and a starting machine's share of the unit's minimum,
must not prevent that.

**Cost.** A machine with a capability curve, or with a `p_mw` or `scale` of its own in the forecast, stays within its own share of `maxOperatingP`.

**Test.** `test_division_of_a_unit_keeps_its_machines_within_their_ramp_limits` in `tests/formats/powsybl/test_cgmes_terminal_limits.py`.

**Open.** A machine with a curve that was measured above its share therefore still exceeds its ramp limit. Its lines would have to be fitted to
its ramp window, which has not been attempted. The case is in `test_cgmes_known_issues.py`.

# Each machine of a CGMES unit had the whole unit's limits

**Found by** an independent test of the transmission formats. Two machines of a 100 MW unit were published at 200 MW together.

**Cause.** pypowsybl copies the unit's limits to each machine.

**Fix.** The generating machines in service divide the limits by `ratedS`, or equally. A forecast cannot return a further machine
of that unit, since the others have all of its limits.

A forecast that stops one machine gives its share of both limits to the others, each within its `ratedS`.

**Cost.** Without a ramp limit, a machine with a capability curve gets no more than the output at which the lines for its own share leave the curve.

**Test.** `test_machines_divide_the_limits_of_their_unit` in `tests/formats/powsybl/test_cgmes_generators.py`, and
`test_machine_gets_the_share_of_one_that_a_forecast_stops` in `test_cgmes_terminal_limits.py`.

**Later.** The [sum constraints and polygons](unit-and-curve-constraints.md) replaced the division of units and the fitted lines.

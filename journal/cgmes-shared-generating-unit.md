# Each machine of a CGMES unit had the whole unit's limits

**Found by** an independent test of the transmission formats. Two machines of a 100 MW unit were published at 200 MW together.

**Cause.** pypowsybl copies the unit's limits to each machine.

**Fix.** The generating machines in service divide the limits by `ratedS`, or equally. A forecast cannot return a further machine
of that unit, since the others have all of its limits.

**Cost.** The shares are fixed, so a forecast that stops one machine does not give its share to the others.

**Test.** `test_machines_divide_the_limits_of_their_unit` in `tests/formats/powsybl/test_cgmes_generators.py`.

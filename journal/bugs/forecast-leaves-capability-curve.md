# A forecast took a CGMES machine outside its capability curve

**Found by** an independent test of the clients.

**Symptom.** A pump whose forecast moved it from 50 to 200 MW was published at 81 Mvar, where its curve allows 20. That was a regression.
A wind farm at 2 MW got 29 Mvar instead of 3.3, and a unit ran at 190 MW although its curve ends at 150 MW.

**Cause.** The import inscribed the reactive limits for the model's range of active power, and discarded the curve.

**Fix.** The model stores the curve's points. A forecast that fixes the output outside that range gets the curve's limits there. A higher
available power ends where the model's lines leave the curve, unless the machine ramps from beyond that: it then gets lines for its ramp window.

**Rejected.** New lines over the longer range cut a machine from 122 to 37 Mvar at 150 MW, so raising its available power made a case `infeasible`.

**Cost.** Available power above the unit's own maximum can go unused, with a warning. A schedule beyond the curve is refused. A model that an earlier release stored needs `grid add`.

**Test.** The last two tests in `tests/formats/powsybl/test_cgmes_generators.py`.

**Left open then.** A case that needs the unused power is `infeasible`, although 09ab128 published it, inside the curve or not. One line for each side
loses either active or reactive power, and both were tried. More lines need changes to the solver, the release check, the prices and the MATPOWER
export. The case is in `test_cgmes_known_issues.py`.

**Final fix.** The [sum constraints and polygons](unit-and-curve-constraints.md) close this bug.

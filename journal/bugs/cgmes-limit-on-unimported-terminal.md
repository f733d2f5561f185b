# A CGMES limit on a breaker or a boundary terminal was dropped

**Found by** an independent test of the transmission formats. A tie line with a limit of 114 MVA at its boundary terminal was published at
306 MVA, and a breaker with that limit at 303 MVA.

**Cause.** pypowsybl keeps limits only at the network terminals of branches, and the importer compared only equipment with the archive.

**Fix.** Every permanent limit of the archive goes to the branch that carries its flow. That of a switch goes to the one piece of
equipment in series with it. That of a generator, load, shunt or converter that can exceed it goes to the branch in series,
such as a step-up transformer. Any other limit that can bind is refused by name.

**Cost.** A model with a permanent limit on a closed bus coupler is refused: the coupler's flow is not a variable of the solver.

**Refuted.** A line of zero impedance keeps its limit: pypowsybl 1.18 imports it as a line.

**Test.** `tests/formats/powsybl/test_cgmes_limits.py`.

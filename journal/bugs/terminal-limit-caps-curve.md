# A limit far from binding capped a machine's reactive power

**Found by** an independent test of the [constraints of units and curves](unit-and-curve-constraints.md).

**Symptom.** With any permanent limit on its terminal, even 5,000 MW, a machine that ran above its share had 50 Mvar instead of its curve's 100, and a feasible case
was `infeasible`. If its share had no Q, the solver ignored the curve, and the release check failed.

**Cause.** The model stored a terminal's limit only as the MW that it leaves beside the Q of the machine's share, so no further Q could be allowed.
The formulation skipped the curve of a generator with fixed Q, although it still bounds P.

**Fix.** The model also stores the limit in MVA. P ends where that limit allows the whole curve. A unit's limit gives its machines' curves the Q that its maximum leaves.
A curve applies at fixed Q too. In about 3,000 solves of random units, no range exceeded a terminal's limit, and no result a unit's.

**Rejected.** Reserving all machines' whole curves within a unit's limit: two machines with Q = 0.5 P would get 113 of their unit's 200 MW from a limit of 230 MVA.

**Cost.** A limit in MVA that can bind is still a rectangle inside its circle.

**Related.** A machine's `scale` of 0.2 gave it 20% of the whole unit if the other machine had a `p_mw`, and 20% of its share otherwise. It is now its share in both cases.

**Test.** `tests/formats/powsybl/test_cgmes_reserved_reactive_power.py`.

# Only a line's first wire was rated

**Found by** an independent test of the importer, on 7f6e97a7.

**Symptom.** A PV system drove 200 A through a neutral wire with `normamps=100`.

**Cause.** The engine has one rating per line, which it takes from the first wire, or from the last if a line with a spacing states `emergamps`.

**Fix.** Each conductor gets its wire's rating, unless the line or its geometry states one. A line with unequal ratings becomes an admittance
element, whose rated currents are arbitrary rows, so the solver, the release check and the stored format are unchanged. A rating per conductor in
`Lines` would have changed all three for a rare case: no public feeder has one.

A Kron-reduced neutral carries `-inv(Znn) Znp` times the phase currents, which is one more such row. Its factors are 0.33 to 0.86 per phase in the
public feeders.

| A reduced neutral gets a row if | Lines in ckt5, ckt24, M1 and the 342-node network |
|---|---|
| One phase at its rating overloads it | 0 in each. Not safe: two phases in opposite directions add up |
| **All phases at their ratings, in any direction, overload it** | 133, 189, 2 and 1,030. Chosen |

A cold solve of ckt5 and of ckt24 on the 14-bus case took the same CPU time with those rows (63 and 58 ms), and the objectives agreed to 1e-10.
On the as-found day (100 feeders, seed 7731, 11:00-12:30 and 17:00-18:00, one run each), the 28 warm forecasts took 508 iterations with the wires'
ratings and 493 without, and a median of 2.35 and 2.28 core-seconds. At first an excess was priced by the lowest rating of its element, as for a
transformer, which here is the neutral's; it is now priced by the conductor's own.

**Wrong guess.** A copy of the geometry with `like=` and `reduce=no` stays reduced, so the unreduced one is defined from the coordinates.

**Test.** `tests/formats/opendss/test_wire_ratings.py`, against the engine's current in the same wire as an explicit conductor.

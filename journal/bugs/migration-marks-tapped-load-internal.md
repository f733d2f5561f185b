# The migration took a line tap for a boundary point

**Found by** an independent review of the fixes for transmission models.

**Symptom.** In a CGMES model that 09ab128 stored, `bus.*` no longer scaled a load at a node in a `Line` container.

**Cause.** The migration marked every assigned bus with limits of 0.5 and 1.5 pu, which a fictitious voltage level has
too.

**Fix.** Such a bus is marked only if a transformer leg ends at it, or a line whose whole shunt admittance is at its
other end, as only a boundary line's was. A boundary line without shunt admittance cannot be told from a line to a tap,
so its point keeps the earlier meaning, a load, until `grid add`.

**Test.** `tests/formats/grid/test_internal_bus_migration.py`.

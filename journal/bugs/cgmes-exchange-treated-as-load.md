# `bus.*` scaled the scheduled exchanges of a CGMES model

**Found by** an independent test of the transmission formats. A scale of 1.2 raised an import from 100 to 120 MW. The outage of its tie
line was refused as an island with load, and `gen.*` scaled a fixed `EquivalentInjection`.

**Cause.** The network did not distinguish a schedule from load or from available power.

**Fix.** The load of a bus with `is_internal` is an exchange: `bus.*` omits it, and it ends with its line. `gen.*` does not scale
a generator with `is_scheduled`. A row that names either sets its schedule.

A fixed generator at the boundary point was rejected: a row that gives that bus's `p_mw` would then have added to the exchange
instead of replacing it.

**Test.** `tests/formats/powsybl/test_cgmes_topology.py` and `tests/formats/raw/test_class_rows.py`.

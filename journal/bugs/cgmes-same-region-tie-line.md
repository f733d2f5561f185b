# A CGMES tie line within one region was cut

**Found by** an independent test of the transmission formats. Two models of one region became two islands, with 50 MW of false load.

**Cause.** Without subnetworks, pypowsybl pairs boundary lines only if their regions differ, and the importer gave each unpaired
line a bus of its own.

**Fix.** `powsybl/boundaries.py` groups the lines by their boundary node in the archive. A point's injections are omitted if the
archive has both sides: lines from different EQ files, or opposed injections. Parallel lines of one side share its exchange.

pypowsybl's boundary line lost more. It has all charging at the network end (113.7 Mvar against 115.3), draws none if it is open
at the point, and has no ratio if it is a transformer. These now come from the archive. A transformer off its neutral step at a
point with other branches is refused.

**Test.** `tests/formats/powsybl/test_cgmes_topology.py`. The pi section is compared with pypowsybl's import with `convert-boundary`.

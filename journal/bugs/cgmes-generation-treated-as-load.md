# A load forecast scaled or erased asynchronous generators

**Found by** an independent test of the importers.

**Symptom.** `bus.*,1.5` raised a wind farm from 80 to 120 MW, and a bus's `p_mw` removed it. No forecast could name it.

**Cause.** pypowsybl imports `AsynchronousMachine` and `EnergySource` as loads, and the import added each to its bus's load.

**Fix.** They are generators that are fixed at their schedule, as batteries are. They come last, so other generators keep their numbers.

A second test found that N-1 screening then took a source of 1 MW for the supply of an island of 300 MW, and reported no lost load. It now
counts every source with scheduled P and Q as a negative load.

**Cost.** A stored model does not show the misreading, and needs `grid add`. From then on, a bus's `p_mw` must not be net of such a source. An island
with load and only such sources ends as `infeasible`, where its forecast was refused before.

**Test.** `tests/formats/powsybl/test_cgmes_asynchronous_generator.py`.

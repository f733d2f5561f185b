# A pumping CGMES machine was forced to generate

**Found by** an independent test of the transmission formats. A machine in motor mode at 150 MW generated its minimum of 80 MW.

**Cause.** Nothing read `SynchronousMachine.operatingMode`.

**Fix.** The active power of a machine in motor or condenser mode is fixed at its schedule, unless its limits allow no generation
anyway. A schedule that generates in such a mode is refused.

**Test.** `tests/formats/powsybl/test_cgmes_generators.py`, against pypowsybl's schedule.

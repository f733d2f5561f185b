# `Open` without a terminal can switch another one than the engine (open)

**Found by** an independent test of the importer. 09ab128 has it too.

**Symptom.** After `Select Transformer.u 2`, `Open Transformer.u` opens winding 2 in the engine and winding 3 in the import, which verifies.
After `Open Line.a 1` and `Export Powers`, `Close Line.a` leaves the line open only in the engine.

**Cause,** inferred. Without a terminal, the engine uses the element's active one. The import drops `Select`, `Set Terminal` and the reports, which change it.

**Rejected,** by reasoning; no fix was attempted. Refusing such a command after any of those would refuse models that are read correctly.
Forwarding `Select` would not cover the reports, which write files and so must not run.

**Test.** A strict `xfail` in `tests/formats/opendss/test_known_issues.py`.

# An open load with its own neutral node is refused

**Found by** an independent test of the importer. **Open.**

**Symptom.** With `Open Load.x 1` for a load at `a.1.2.3.4`, whose node 4 nothing else touches, the import reports a difference of `nan pu` from the engine.

**Cause,** by reading. The import closes an open load and gives it zero power, which leaves that node without an admittance.

**No fix was attempted.** The node would have to leave the model while the load keeps its name for forecasts. `Disable Load.x` is imported.

**Test.** A strict `xfail` in `tests/formats/opendss/test_known_issues.py`.

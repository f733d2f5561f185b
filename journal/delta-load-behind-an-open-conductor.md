# A delta load without voltage makes a case infeasible

**Found by** an independent test of the importer. **Open.**

**Symptom.** One conductor of a two-phase lateral is open, and a load between both has 0.001 pu. The case is `infeasible`, naming the load's nodes, although
a load without voltage behind an open conductor should only give a warning. The warning that is given calls the load wye.

**Cause.** `find_supplied_loads` limits every port with one end on a phase, whatever its voltage.

**No fix was attempted.** A rule by voltage alone would also drop the limit of a load on a floating neutral, and so publish results that are now refused.

**Test.** A strict `xfail` in `tests/formats/opendss/test_known_issues.py`.

# A delta load without voltage made a case infeasible

**Found by** an independent test of the importer.

**Symptom.** One conductor of a two-phase lateral was open, and a load between both had 0.001 pu. The case was `infeasible`, although
a load without voltage behind an open conductor should only give a warning. The warning that was given called the load wye.

**Cause.** `find_supplied_loads` limited every port with one end on a phase, and took its other end for a neutral.

**Fix.** A port that is rated line to line is limited only if both ends are phases, or if it is back-fed. A rule by voltage alone was rejected, because it would
also drop the limit of a wye load on a floating neutral.

**Test.** `test_delta_load_without_voltage_behind_an_open_conductor_has_no_limit` in `tests/formats/opendss/test_floating_neutrals.py`.

# A CGMES unit's permanent limit applies to each machine, not to their sum

**Found by** an independent test of the fixes for transmission models. **Open.**

**Symptom.** A `GeneratingUnit` of 200 MW with two machines and a permanent limit of 150 MW can deliver 200 MW, without a warning.

**Cause.** `_list_limits` in `formats/powsybl/limits.py` gives the whole limit to each machine's terminal.

**Not attempted.** The limit would have to be divided like the unit's range, and divided again when a forecast stops a machine.

**Test.** `test_permanent_limit_of_a_unit_bounds_the_sum_of_its_machines` in `tests/formats/powsybl/test_cgmes_known_issues.py`.

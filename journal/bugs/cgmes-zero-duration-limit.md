# A temporary limit of 0 s became rating C

**Found by** an independent test of the file formats.

**Symptom.** A limit of 200 MVA for 0 s gave `secure` at 200 MVA, beside one of 120 MVA for 900 s.

**Cause.** `duration or math.inf` took 0 for an absent duration.

**Fix.** Only an absent duration, or 0 with `isInfiniteDuration`, is infinite.

**Test.** `test_temporary_limits_are_the_emergency_ratings` in `tests/formats/powsybl/test_cgmes_limit_kinds.py`.

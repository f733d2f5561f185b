# A negative limit on an open CGMES line refused the model

**Found by** an independent test of the fix for limits of 0.

**Symptom.** A `CurrentLimit` of -1 on a disconnected line refused a model that 09ab128 solved.

**Cause.** Every negative limit was refused, whether or not its equipment carried flow.

**Fix.** It counts as a limit of 0: equipment in service is refused, and an open branch cannot return.

**Test.** `test_open_line_with_a_zero_limit_cannot_return` in `tests/formats/powsybl/test_cgmes_zero_limits.py`.

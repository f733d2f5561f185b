# An unknown member of `mpc.reserves` was ignored silently

**Found by** an independent test of the file formats.

**Symptom.** `mpc.reserves.req_p` changed the requirement in MATPOWER's extension, and got no message.

**Cause.** Fields were classified by the name before the first dot.

**Fix.** The members of `mpc.reserves` and `mpc.if` are declared once, for the reader and for the warning.

**Test.** `test_unknown_member_of_a_structure_gets_a_warning` in `tests/local/test_reserves.py`.

# `tdopf solve` ignored parts of a written initial state

**Found by** an independent test of the clients.

**Symptom.** With the column `measured_p_mw`, or the name `gen2`, no ramp limit applied: a generator moved by 29 MW instead of 3 MW, without a warning.

**Cause.** The command read a user's table like a result's, whose rows may name elements of another model version.

**Fix.** It refuses a row that no result can have written, and warns about any other unknown element or column.
The prices in an exported state are exempt, after a second test saw a warning about them.

**Test.** `test_command_reports_the_unused_parts_of_a_state_table` in `tests/local/test_initial_state.py`.

# A short circuit counted as an outage's power flow

**Found by** an independent test of N-1 security, on `case240_pserc__sad` at 80% of its load.

**Symptom.** `branch.191` was `solved`, with a bus at 0 pu and a branch at 10,057 MVA. The true state has 1.01 pu there. Under `[security]`, such states passed the release check, and their fault currents entered `penalty_cost`.

**Cause.** At a bus without load, 0 pu satisfies the balance of power whatever current flows into it. Newton's method and the release check both balanced powers.

**Fix.** Both divide each mismatch by its bus's voltage below 1 pu. Newton's method also differentiates that current, so 0 pu is no root, and no step more than halves a voltage.

**Tests.** `test_no_state_has_a_short_circuit`, `test_short_circuit_at_a_bus_without_load_is_no_power_flow`.

**Cost.** One square root per bus and 16 states in the release check. `tdopf verify` refuses an earlier result that lists such a state.

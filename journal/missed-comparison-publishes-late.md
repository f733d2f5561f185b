# One missed clock comparison publishes a late case (open)

**Found by** an independent test of [the fix for a paused leader](paused-leader-publishes-late.md).

**Symptom.** One host of three is down, and the leader's host is paused past a deadline with both clocks stopped. The result is held back. If the remaining
peer's supervisor then pauses for 3 s, the case is published, backdated and not stale.

**Cause.** `peer_lead_seconds` comes from the current comparison alone, so one without an answer resets it.

**Untried fix.** Keep the previous lead, within the bounds, while no peer gives a confirmed time.

**Test.** `test_peer_lead_outlasts_a_missed_comparison` in `tests/cluster/runtime/test_clock.py` is expected to fail.

# One missed clock comparison published a late case

**Found by** an independent test of [the fix for a paused leader](paused-leader-publishes-late.md).

**Symptom.** One host of three was down, and the leader's host was paused past a deadline with both clocks stopped. The result was held back. When the remaining
peer's supervisor then paused for 3 s, the case was published, backdated and not stale.

**Cause.** `peer_lead_seconds` came from the current comparison alone, so one without an answer reset it.

**Fix.** The previous lead is kept, within the bounds, while no peer gives a confirmed time.

**Cost.** If a peer's clocks jumped and it then stops, results look as old as it said until any peer answers again.

**Test.** `test_peer_lead_outlasts_a_missed_comparison` in `tests/cluster/runtime/test_clock.py`.

# A host served the time of its clocks' jump until its next comparison

**Found by** [an earlier fix](clock-jump-of-a-peer-sets-stale.md), whose cost this was.

**Symptom.** With one of three hosts down, both clocks of a second jumped ahead. Both gateways flagged a new result `stale` for up to 4 s.

**Cause.** The supervisor undid the jump in its next comparison, but answered its peers and nodes before that. Its own gateways also advanced their older state by the jump.

**Fix.** A jump makes the last comparison look old. A supervisor whose comparison is over 5 s old answers only after the next. A node whose state is over 7 s old asks its supervisor once before a read.

**Cost.** After a pause, a supervisor's first answers take up to 1 s. A paused supervisor delays its host's reads once, by 2 s.

**Limit.** A jump of under 5 s cannot be told from a slow comparison, and stays until a majority agrees. It sets `stale` early by that much.

**Tests.** `test_supervisor_states_its_time_after_a_jump_only_once_it_has_compared_the_clocks` and
`test_new_result_is_not_stale_on_a_host_whose_monotonic_clock_has_jumped` in `tests/cluster/runtime/test_outdated_clock.py`.

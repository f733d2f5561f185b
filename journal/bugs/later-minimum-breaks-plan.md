# A later `p_min_mw` that was out of reach made every plan infeasible

**Found by** an independent test of look-ahead in closed loop: the prices diverged.

**Cause.** The plan let only a unit that had been fixed ramp toward its minimum. Any other jumped to it, and the rest could not make room.

**Fix.** It uses `compute_reachable_range`, and the unit ramps toward the minimum from the binding interval on. See [the decision](../decisions/followable-plan.md).

**Test.** `test_unit_ramps_toward_a_later_minimum_that_is_out_of_reach` in `tests/local/test_followed_plans.py`.

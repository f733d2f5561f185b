# A plan counted on shedding that the binding interval refused

**Found by** an independent test of the changed look-ahead, in two forms. With `[shortage]`, the plan prepared a slow unit for a peak, the peak served more load than planned, and the drop after it was lost. Without that table, the plan ramped down for a surplus and lost an earlier interval too. Neither happened without advisory rows.

**Cause.** A plan shed load to get ready for a later surplus, which no binding interval does.

**Fix.** `solver/plan/serving.py`. If a first run does so, further ones make the generators rise as fast as they can wherever load is shed. That leaves them unprepared, as without a plan. If that fails, or without `[shortage]`, the surplus is priced below any shedding.

**Its regressions,** found by a second independent test. The lower price applied to all intervals, so an infeasible peak two hours ahead cost a feasible drop before it; it now begins with the first interval that sheds.
A price above half that of lost load counted as shedding, although it was an offer's; the interval must now shed load. Their tests are `test_infeasible_peak_does_not_cost_an_earlier_drop` and `test_high_offer_is_not_mistaken_for_shed_load`.

**Open.** The rule does not cover batteries. Seed 2418 of the closed loops still sheds load and then loses an interval. It was not traced, and is an expected failure.

**Tests.** `test_plan_does_not_prepare_for_a_peak_from_which_no_dispatch_returns` and `test_plan_without_a_shortage_policy_gives_up_no_earlier_interval_for_a_surplus` in `tests/local/test_followed_plans.py`.

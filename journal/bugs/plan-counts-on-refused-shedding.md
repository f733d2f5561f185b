# A plan counted on shedding that the binding interval refused

**Found by** an independent test of the changed look-ahead, in two forms. With `[shortage]`, the plan prepared a slow unit for a peak, the peak served more load than planned, and the drop after it was lost. Without that table, the plan ramped down for a surplus and lost an earlier interval too. Neither happened without advisory rows.

**Cause.** A plan shed load to get ready for a later surplus, which no binding interval does.

**Fix.** `solver/plan/serving.py`. If a first run does so, further ones make the generators rise as fast as they can wherever load is shed. That leaves them unprepared, as without a plan. If that fails, the first run stands. Without `[shortage]`, or if the binding interval sheds, the surplus is priced below any shedding.

**Its regressions.** A second independent test lost intervals that b9ffad89 publishes in five ways. Each has a test in the same file.

| Cause | Fix |
|---|---|
| The lower price applied to all intervals, so an infeasible peak two hours ahead cost a feasible drop before it | It begins with the first interval that sheds |
| An offer above half the price of lost load counted as shedding | The interval must shed load |
| Only the ramp margin needed the shedding | A run without margins comes first. It planned at the very limit, which a setpoint missed by 0.3 kW, so it now keeps 5% of a ramp's own margin |
| A unit that an N-1 limit holds counted as withheld, and the lower price followed the failed attempts | The first run stands |
| A battery with a ramp limit was ramped to 0 MW for a lost interval | It is not idle there, so the plan may count on energy from that interval's surplus |

The rule is a heuristic. Of that test's 123 random loops, 15 now fail later than with b9ffad89, and 2 earlier instead of 6. One of those is `test_first_drop_is_published_although_the_second_is_lost`. Another loop sheds 15.8 MW instead of 5.0.

**Failed attempt: prices alone.** If every later surplus is cheaper than earlier shedding, one further run replaces the rule. But such a plan prepares for the whole peak, and so gives up the drop that an unprepared dispatch follows.
Of the 123 loops, 6 then failed earlier than with b9ffad89 instead of 2, and 11 earlier than without advisory rows instead of 6.

**Those two loops** were traced, and neither has a schedule in the plan's model. In the first, b9ffad89's battery happened to run empty at the drop, which overrides its ramp limit. In the second, the plan raises the losses to gain 0.39 MW of ramp, and falls 0.4 kW short.

**Near the limit.** Of 24 loops with 0 to 0.05 MW to spare, b9ffad89 loses the drop in 20. It was lost in 9 without the remaining margin, and is lost in 2, both with 0.003 MW.

**Open.** The rule does not cover batteries. Seeds 1487 and 2418 of the closed loops shed load, and whether they then lose an interval [depends on rounding errors](plan-steps-vanish-at-battery-duty.md). So 2418 is no longer a test. It was not traced, and is an expected failure.

**Tests.** `test_plan_does_not_prepare_for_a_peak_from_which_no_dispatch_returns` and `test_plan_without_a_shortage_policy_gives_up_no_earlier_interval_for_a_surplus` in `tests/local/test_followed_plans.py`.

# Crossing to the night's other minimum

**Problem.** At light load, a region of `case2000_goc` absorbs its reactive surplus by importing or by exporting. The evening leaves it importing.
At seed 9504 that is infeasible from 01:20, and the six ramp steps to the exporting minimum are infeasible from about 23:15.
Each figure is one closed loop of `real_day --local --feeders 200 --look-ahead 60`, with forecast errors.

| Variant | Outcome |
|---|---|
| No search | From 23:25 the last intervals export. The plan steps over the infeasible dispatches between two long intervals, and does so in every case until 01:25 |
| A cold start of the extreme interval alone; if it is cheaper, every ramp is one short step | Seed 9504 crosses at 23:05, with prices down to -642 $/MWh. With 23:15 it does not arrive |
| The same if it would be cheaper an hour later, by both solutions' prices and the load's trend | Seed 9504 crosses at 22:30, with prices down to -428. Seed 5312 hovers before the barrier for an hour, and three cases lose their plan |
| Each case starts from the last one's dispatch, shifted | The two-bus night returns to the importing minimum, which is still the cheaper |
| Its advisory intervals also stay within a quarter of a step of that route | Seeds 9504 and 5312 cross in five to six cases. Seed 5314 starts at 23:15, lags behind its route, and reaches prices of -87,000 |
| The trend is extrapolated for two hours, the route waits for the binding result, and relief is judged at one bus | Seeds 9504, 5311 and 5312 start at 22:15, 22:10 and 22:30. Seed 5314 returns after its start at 22:20, starts again at 23:15 and does not arrive. Seed 5313 accepts crossings whose plan sheds 950 MW |
| **The first run fixes the searched interval at its target, only near intervals follow the route, and a crossing may not shed more than the first plan** | Seed 5314 starts at 22:20 and arrives by 22:45 |

**Why it hovered.** Each island continued from its own last dispatch, so the binding one stayed at the foot of the barrier, which is a local minimum.

**The search's starts.** A cold start finds the exporting minimum at seed 9504, but not at 5314, whose plans then failed from 02:45.
The wholly mirrored dispatch at the cold barrier finds it at both. A regional mirror at a barrier of 0.01, as in the prototype, found it in 4 of 8 and 0 of 3 tries.

**Far intervals.** With four hours, the importing minimum became infeasible at the horizon's end, and plans took 89-250 iterations.
An interval beyond the first hour is therefore moved to the other minimum by itself, without a crossing.
During a crossing, the far intervals have no route and can return to the importing minimum. At seed 9504 they did at 22:35, and the next case
took 239 iterations in five runs. No interval was lost.

**False searches.** Congestion on `case10192_epigrids` started a search in every case of the peak, and one crossing took 60 s. The other minimum must now have
milder prices, a failed run near the plan's dispatch proves nothing, and after two rejections only every third case searches.

**The cost.** The rule crosses before the other minimum is cheaper, and also on a night that could have stayed: at seed 5311 that cost 43,000 $, or 0.5% of the day.
Nothing moves the dispatch back in the morning, other than the end of the barrier.

**Whole days**, entered at 21:00. With the last variant but one, seeds 9504, 5311 and 5315 solve 288 of 288 intervals, each with its plan and without shedding.
Seed 5312 was stopped near 23:10 of its second evening, when a crossing from 22:20 had not arrived and binding prices had reached -9,300 $/MWh.
The last variant has only seeds 5313 and 5314, from 21:00 until the next afternoon, where no interval or plan is lost and nothing is shed.

## Open

At cad0056e, `real_day --local --feeders 200 --look-ahead 60 --lead-in 3` passed the night with every plan at seeds 9504 and 93402-93405, **but not at 93401.**
There the searches found the other minimum, the crossings of 03:35 and 03:45 failed after 109 and 90 iterations, and 03:50 was `infeasible` within the ramp limits,
by a surplus of 0.16 MW. The cause of the late start is not traced, and no small input reproduces it, so it has no expected failure.

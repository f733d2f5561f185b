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
| The first run fixes the searched interval at its target, only near intervals follow the route, and a crossing may not shed more than the first plan (cad0056e) | Seed 5314 starts at 22:20 and arrives by 22:45. Seeds 9504 and 93402-93405 pass the night. **Seed 93401 loses three intervals from 03:50, and then three plans** |
| **A mild price of Q starts the search, both minima are solved at the trend's load, and only the region follows a fixed route (a36c0444)** | Seeds 5314, 5313, 9504, 5312 and 93401 start at 21:25, 21:30, 21:40, 21:55 and 22:05. The lowest price of P in the plan's first interval is -420 $/MWh |

**Why it hovered.** Each island continued from its own last dispatch, so the binding one stayed at the foot of the barrier, which is a local minimum.

**The search's starts.** A cold start finds the exporting minimum at seed 9504, but not at 5314, whose plans then failed from 02:45.
The wholly mirrored dispatch at the cold barrier finds it at both. A regional mirror at a barrier of 0.01, as in the prototype, found it in 4 of 8 and 0 of 3 tries.

**Far intervals.** With four hours, the importing minimum became infeasible at the horizon's end, and plans took 89-250 iterations.
An interval beyond the first hour is therefore moved to the other minimum by itself, without a crossing.
During a crossing, the far intervals have no route and can return to the importing minimum. At seed 9504 they did at 22:35, and the next case
took 239 iterations in five runs. No interval was lost.

**False searches.** Congestion on `case10192_epigrids` started a search in every case of the peak, and one crossing took 60 s. A failed run near the plan's dispatch therefore
proves nothing, and after two rejections only every third case searches. With `[security]`, priced excesses still started one of 27-33 iterations in every third case,
at -620 $/MWh in all intervals. The level must now be 1.5 times the binding interval's. With 60 feeders, none of 14 intervals around midnight and 04:00 searched.

**The cost.** The rule crosses before the other minimum is cheaper, and also on a night that could have stayed: at seed 5311 that cost 43,000 $, or 0.5% of the day.
Nothing moves the dispatch back in the morning, other than the end of the barrier.

**Whole days**, entered at 21:00. With the variant before that of cad0056e, seeds 9504, 5311 and 5315 solve 288 of 288 intervals, each with its plan and without shedding.
Seed 5312 was stopped near 23:10 of its second evening, when a crossing from 22:20 had not arrived and binding prices had reached -9,300 $/MWh.
That of cad0056e has only seeds 5313 and 5314, from 21:00 until the next afternoon, where no interval or plan is lost and nothing is shed.

## Why seed 93401 started late

The search needed a price below -60 $/MWh in an advisory interval. The first, at 22:30, came from a forecast with far too little load, so that crossing's plan shed 13 MW and was rejected.
The next, at 23:05, came too late. The importing minimum itself held until 03:50, so no price within an hour could announce its end.
With the region's total output fixed along the way, one interval's highest cost above the importing side was 34,000 $/h at 22:00, 70,000 at 22:30, 171,000 at 23:20 and 466,000 at 23:40.
So the first guess, that a better path would stay open for longer, was wrong.

Prices extrapolate badly, since the importing minimum is cheap until it fails. Solves at 21:45, in 1,000 $/h with penalties:

| Load, MW | 23,448 | 21,443 | 20,440 | 19,438 | 18,435 |
|---|---|---|---|---|---|
| Importing | 456 | 396 | 380 | 545 | Fails |
| Exporting | 480 | 436 | 417 | 391 | 357 |

| Change | Its own effect |
|---|---|
| A level of 0.5 instead of 2 reference prices, and solves at the trend's load | Seed 93401 starts at 22:05, and passes the night |
| Half of the trend, and then none, if no minimum is feasible | The two-bus nights, whose surplus stops growing, otherwise never cross |
| The mirror of the dispatch at the trend's load, not of the planned one | Seed 5313 finds the other minimum in 7 of 7 searches, instead of 2 of 7 |
| The route is the first plan's, not the last solution's | On two buses, a lag of a quarter of a step per case had returned the dispatch to its start |
| Only generators at a tenth of the lowest price of Q follow it | The others balance the load as its forecast changes. With all of them on the last solution's route, one plan of seed 5314 shed 238 MW; with both changes, none |
| The interval is first solved alone at its own load | Two hopeless searches took 22 and 24 iterations instead of 202 and 177 |

**The cost.** At seed 93401 the exporting minimum is about 22,000 $/h (5-6%) dearer from 23:00 to 00:00, and 19,000 at 01:15, where the comparison ends. At seed 9504 the crossing begins 30 minutes earlier than before.

**Closed loops** with 200 feeders, an hour of look-ahead and one process each. No run lost an interval or a plan. Seeds from 94001 on are unseen.
The runs of a36c0444 were resumed from saved states, with cold feeders; at 9504, 93401 and 5313, the evening until about 23:00 ran on drafts of that commit.

| Seed | Commit | From 21:00 until | Crossings |
|---|---|---|---|
| 9504 | a36c0444 | The next 23:55, so 288 of 288 | 21:40 on both evenings, and 23:25 on the second |
| 93401 | a36c0444 | 04:35 | 22:05 and 01:30 |
| 5313 | a36c0444 | 04:35, but from 21:15 | 21:30 and 01:55; five failed |
| 94001 | a36c0444 | The next 22:55, so 276 of 288 were run | 21:55 on both evenings, and 12:40; one failed |
| 94002; 94004 | b01a43ad | 08:50; 05:25 | None |
| 94003 | b01a43ad | 08:55 | 21:50 |
| 94005 | b01a43ad; 5fb58101 from 03:45 | 06:55 | None; five failed |

The target of 288 intervals on five unseen seeds is therefore not shown.

## Seed 94005 stays importing

Its prices at 03:45 resembled those of seed 93401 just before it lost its intervals, so we expected a loss. That was wrong: the importing minimum stays feasible all night.
These are the 115 intervals from 21:00 to 06:30. The second run was resumed at 03:45 from a saved state, with cold feeders.

| | 791859b1, before a36c0444 | After a36c0444 |
|---|---|---|
| Lost intervals, lost plans, intervals with shedding | 0, 0, 0 | 0, 0, 0 |
| Cost, $ | 3,856,195 | 3,856,171 |
| Lowest price of P in a plan, and in its first interval, $/MWh | -507, -267 | -506, -268 |
| Searches; attempted crossings | 47; 0 | 14; 5, which all failed |
| Plan iterations, with those of the searches: total, median, maximum | 3,640, 22, 83 | 3,448, 17, 230 |

The evening's searches were rightly rejected. At 22:35, the exporting minimum cost 420,000 $/h at the trend's load, and the importing one 360,000.

## Open

**The trend continues past the night's lightest load.** At 03:45 of seed 94005 it gives 17,055 MW instead of the searched interval's 18,056, although the load only falls to 17,844 at 04:00.
The importing minimum fails at that load, so the exporting one becomes the target, although it costs 447,000 $/h against 351,000 at the interval's own load.
The crossing fails, and the plan keeps its first solution. The five plans with such a failure took 183-230 iterations; only this one was traced. A crossing that converged there would have raised the cost.
The routes left are to take the trend from the far intervals when the horizon has them, and to skip crossings for longer after one has failed.

**The search ends at its first cheaper candidate,** even if that leads back to the present minimum. It then tries neither the cold start nor a shorter trend.
That happened at 22:40 and 22:50 of seed 94005. A variant that continues rejected both searches too, after 160 and 142 iterations instead of 76 and 85, so it was not adopted.

At seed 5313 the exporting minimum nearly vanishes near 22:40, and the plan returns to importing. Five later crossings failed, after searches of up to 206 iterations.
No interval was lost, but a lighter night would lose some. The routes left are to hold the route for longer, and to recalibrate the voltage windows for the other minimum.
A surplus is also missed while priced excesses cause a lower price of Q elsewhere. The secure day on `case2000_goc` was not run with this rule.

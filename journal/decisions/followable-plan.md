# A plan that the dispatch can follow

**Problem.** With exact forecasts on grids of a few buses, look-ahead lost intervals that it should have saved, and harmed others: independent tests found 17 bugs.
The plan was a second formulation with its own rules, no slack and no margin. The regret of one step against Ipopt had hidden that, because it never closed the loop.

| Part | Chosen | Rejected |
|---|---|---|
| Ramps and starts | The plan calls the binding interval's `compute_reachable_range` from the lowest and the highest earlier output | Its own rule, which differed in four ways |
| Feasibility of a device | One schedule is traced by the binding rules, and the limits are widened around it | A priced slack in every row of a chain, which the elimination and every plan would pay for |
| Feasibility of the network | Priced injections at every bus, in a further run after the others have failed. The next warm start keeps them while they are in use | Always having them: eight more rows per bus and interval. The night's crossing also starts from the failures |
| An interval that cannot be saved | A further run makes its surplus almost free, and idles its batteries | Pricing it like lost load, which emptied a battery and published the price cap for no gain. Ending the horizon there, which leaves no plan if it is the first |
| Margins | In the advisory intervals only, so each case can make up for the last one's error. They are small where the model is exact, and grow with a feeder's change | One fraction of every ramp. It would be too small for a feeder's losses, or too dear without feeders |
| A battery's energy | A bound for what later floors, hard duties and the generators' lack of headroom need | A bound at the planned output, which imposes the plan's error whenever a battery merely sells |
| Acceptance | The terms' marginal values decide whether a harm is suspect. Only shed load and emergency excesses are then compared with a solve without them | Always comparing. The as-found day always has some excess, so every forecast would take two solves |

**The ramp's margin.** In 100 closed loops, a generator with an opportunity cost missed its planned output in the harmful direction by at most 2 kW in 90% of the intervals without feeders, and 6 kW with them.
The largest misses, of megawatts, that were traced are intended: the plan sheds load now to avoid a surplus later, and the binding interval refuses.

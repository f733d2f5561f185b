# Where the plan runs

## The problem

The feeders' reduction and the plan precede the binding solve. They took 3.4 s of a warm forecast on `case10192_epigrids` and 13 s on `case13659_pegase`, both with 2,400 feeders. Only the reduction uses the workers.

## The options

The runs have 200 feeders on `case10192_epigrids`, and seed 20001. Each is one run.

| Design | Time that it hides | Outcome |
|---|---|---|
| **After the submission, before the binding solve** | None | The plan has the submitted forecast. The others are compared with this |
| Beside a solve without terms, which then continues with them: `benchmarks.alternatives.plan_beside_solve` | The plan | The continuation took [15-21 iterations against 15-20](direct-solve.md#continuing-from-the-required-solve), so this adds a whole solve, 4.8 s, to hide 1.9 s |
| Between forecasts, from the last one's advisory rows: `benchmarks.alternatives.early_plan` | Both | From 17:30 to 18:55 it cost 3.209 million $ with penalties against 3.210, and left 136 MWh stored against 148. Single intervals differed by up to 1.4%. The median solve took 23 iterations against 26 |
| The same, with a short correction | Part of the plan | Not built. The day's load changes by up to 0.7% per interval, and each forecast has new errors of 0.25-0.7%. So the early plan would be no nearer to the new one than the last plan is |

**The early plan is about as good on this workload, and was still not adopted.** It knows no trip, no new offer and no new advisory row, so it needs a test that the forecast is the predicted one:

- That test needs the feeders' totals, so about a third of the reduction stays on the critical path.
- It must tolerate errors of about 2% of the load to pass at all, whereas a plan's margins for ramps and energy are far smaller.
- A forecast with changed offers, limits or positions fails it, and is then slower than today. Those that fail set the p99.
- A leader's successor must rebuild the early plan from the preceding forecast, and the result's plan tables would not be those of the submitted forecast.

With a plan of 1-2 s, it would gain 2-3 s in the median and nothing at the p99. **That time stands in the way of a median of 5 s.** Only the screening for the next plan's N-1 rows runs between forecasts.

## The reduction

It takes 5-9 CPU ms per feeder on an idle core, and 1.5 s at full size. The duties' solves are 40% of that, their power flows 20%, and the overrides 15%. No single part is worth a change.

## Incumbents

A finalization of 2,400 feeders takes 0.4-0.7 s. A usual forecast has one, and a solve with further runs one before each. They stay, because only they protect the deadline from such a run.
A first solution is verified in the background while the plan is solved, and no longer both before and after the first pass's screening.

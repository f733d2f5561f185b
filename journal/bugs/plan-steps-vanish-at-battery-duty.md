# A plan's steps vanish beside a battery whose duties need all its energy

**Found** by `benchmarks.closed_loops`, at seed 2150, after an unrelated change had moved a start by rounding errors.

**Symptom.** The warm, cold, relaxed and elastic runs all stood still at step lengths below 1e-10, and the case was published without its plan after 233 iterations.

**Cause.** Such a battery's rows and bounds leave an interior of about 1e-6 pu. An iterate violated a bound by 4.5e-6 pu, and the linearized energy rows held the battery there, although both multipliers grew without limit.
The rows between the intervals had no dual regularization, unlike those of branches and outages.

**Fix.** They have one of 1e-11. It changes the matrix and not the residuals.

| Regularization | Iterations of four warm starts of that horizon, whose energies differ by 1e-7 |
|---|---|
| 0 | Failure, 78, 103, 70 |
| 1e-12; 1e-11 | 25, 36, 36, 36; 23, 27, 27, 27 |
| 1e-10; 1e-8 | 20, 21, 21, 21; 20, 20, 20, 20 |

With 1e-10, seeds 2000-2499 have the same misses as before in number: 2 fail, 1 loses an interval, 18 cost more, and none drops a plan.
With 1e-11, at 037e4e92, 2 fail, none loses an interval or drops a plan, and 18 of 281 cost more. The baseline is that of e1e47123, and was not run again. The one difference is seed 2418.
Of six values from 0 to 1e-9, 1e-10 alone made seed 1487 lose an interval, and three others seed 2418. Both are [knife-edge cases of an open defect](plan-counts-on-refused-shedding.md),
so 1e-11 is no better in kind. It was taken because it keeps both outcomes as they are without the regularization.

**Test.** Seed 2150 in `tests/local/test_closed_loops.py`. It failed when it was found, but later changes moved its start, so it now passes without the fix too.
Only its stored horizon shows the difference. A horizon with such batteries that was written for a test did not stall.

**Cost.** The cold start of that horizon ends 0.05% dearer, with any of these values.

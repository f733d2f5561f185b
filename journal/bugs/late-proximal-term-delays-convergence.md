# The late proximal term delayed a full-scale solve by 50 iterations

**Symptom.** The cold solve of the as-found day (2,400 feeders, seed 3307, 18:30, without `[shortage]`) took 127 iterations, and 69 at 123c0fe6 and 4b403502.
It was at the final barrier from iteration 65 on. The mismatch then fell by about 2% per iteration, from 2e-6 pu.

**Cause.** A late run keeps its proximal weight while the primal residual is 30 to 300 times the mean dual residual. Both fell at the same rate, at a ratio of about 200,
so the weight stayed at 0.1. The mean was within its tolerance, but the largest dual residual was not, and the term slowed its decrease.
The rule is older than the symptom. The change that led this input into it was not identified.

**Fix.** Once the mean is within its tolerance, the ratio uses a hundredth of the largest dual residual if that is larger.

| Input | Iterations before | After |
|---|---|---|
| That solve; the objectives differ by 0.4 $/h | 127 | 75 |
| 200 feeders, seed 26417, cold at 04:00 and 18:30 | 74, 24 | 77, 24 |
| `convergence generated`, 40 feeders, seed 26417, no secondary costs: cold and warm maximum | 86, 30 | 86, 30 |

**Test.** `test_late_proximal_term_decays_if_only_the_worst_dual_residual_is_too_large` in `tests/solver/test_decisions.py`.

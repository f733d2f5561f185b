# A rescaled run diverged, or came after 600 iterations of failed runs

**Found by** a sweep of small congested grids, after [the missed deadline](peak-missed-its-deadline.md).

**Symptom.** Where only a feeder's excess relieves a branch, some feasible cases ended as `did not converge`. Others took 500 to 700 iterations, of which the last 30 to 60 gave the result.

**Cause.** The master keeps each voltage within its feeders' windows, which a priced limit also bounds. The voltage then moved by 10⁻⁴ pu per iteration while the prices
doubled, up to 10¹⁰. If the diagnosis found a feasible point, `rescaled` also came after runs whose cost weight cannot suit such prices.

**Fix.** With priced excesses, `rescaled` may always move a voltage by 0.01 pu. It directly follows the diagnosis if the failed run had a price above 10⁵.
Its solution is not compared with loads in their band: at full scale those hard bounds made the network infeasible, and the search diverged for 16 and 27 iterations.

| The least distance, pu | 10⁻⁴ | 10⁻³ | 0.01 | 1 |
|---|---|---|---|---|
| Solved, of nine random small cases | 8 | 8 | 9 | 9 |
| Their largest iteration count | 87 | 85 | 57 | 29 |

A distance of 1 also removes the trust region of every feeder's bus, and was not tried at full scale.

**Cost.** At 19:30 of the as-found seed 9501, the run took 80 iterations instead of 79. It reached another local minimum, whose cost with the excesses was 6% higher.

**Test.** `test_rescaled_run_follows_the_diagnosis_and_converges` in `tests/solver/test_scarcity_prices.py`.

# The as-found peak missed its deadline

**Found by** a run of `real_day --as-found --feeders 2400 --seed 9501 --hours 18.75-20.1` at 293715a, on 32 idle cores.

**Symptom.** The cold 18:45 took 256 iterations, 19:20 took 204, 19:30 and 19:35 about 300, and 19:45 missed its 90 s.

**Cause.** A trace of the same intervals showed four.

1. Four searches for a cheaper solution followed each other, each with its own limit. They added 18 to 65 iterations per interval, also after a run of 174.
2. One copy of EPRI J1 alternated between two states at a barrier of 10⁻⁸, for 145 iterations. The filter took the noise in the objective for progress.
   The restoration that finally followed converged in ten.
3. A start at 18:45 has half-charged batteries, which are empty at 19:30. The network then has a deficit unless feeders exceed their emergency limits.
   09ab128 ends 19:30 as `infeasible`, which was [a false verdict](excess-called-infeasible.md). A result needs a failed run, two searches and a `rescaled` run.
4. The next warm run returned to the usual cost weight, which is 100 times too large for those prices. At 19:35 it had not converged after 144 iterations.

**Fix.** The searches share one budget, which counts every iteration of the solve. It is in iterations times feeders, so no result depends on a clock and a small grid
keeps every search. The first confinement of loads is exempt, since the release check needs it. With priced excesses, a run also detects a cycle by its error alone.
Such a restoration neither tightens the run nor counts toward its failure. A warm start at such prices keeps the rescaled weight; the run of 19:35 then takes 38 iterations.

**Cost.** A full-scale solve of over 120 iterations omits the searches. At 18:45 they were worth 8·10⁻⁴ of the total cost.

**Check.** With these fixes alone, 19:45 still took 496 iterations. With those of [the rescaled run](rescaled-run-held-by-windows.md) and of
[a load's kink](load-on-its-vlow-kink.md), the command with `--local --processes 12` publishes all 16 intervals on a shared machine.

| Intervals | Iterations | Seconds | 09ab128's iterations |
|---|---|---|---|
| 18:45, cold | 133 | 37 | 38 |
| 18:50 to 19:25 | 27 to 120 | 5 to 21 | 18 to 45 |
| 19:30 | 221 | 69 | `infeasible` |
| 19:35 to 19:55 | 137 to 220 | 38 to 46 | Not measured |
| 20:00 | 366 | 81 | Not measured |

On unseen seeds, ab2e99e or its parent loses no case against 09ab128: 60 intervals of the small as-found day (41201), 120 of the real one (41202), 36 forecasts of
`convergence generated` (41203), 90 problems of `convergence pglib` (41204) and the ten causes of `infeasible` (41205).

**Open.** At 20:00 the generator returns, and neither cost weight suits the prices. A cold run at the usual one had not converged after 127 iterations.

**Failed attempts.** A warm run of 19:35 with a hundredth of the costs failed. A warm rescaled run of 19:30 was still far from balance after 31 iterations.
Rejecting every step of a cycle that raises the error, with four times the feeders' steps, took 133 iterations at 19:45 but over 560 at 19:50.

**Test.** `tests/solver/test_search_budget.py`, `tests/solver/test_scarcity_prices.py`, and `test_drifting_objective_does_not_hide_a_cycle_off_the_central_path` in `tests/solver/test_decisions.py`.

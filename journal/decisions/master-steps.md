# The master's barrier and step rules

Most of these rules were replaced in f49a5b1; see [globalization.md](globalization.md).

Every master iteration waits for all feeders (about 40 ms), while one more solve with the master's factor costs 2-4 ms. The
prototype's monotone rule took a median of 52 iterations cold and 25-33 after a 1-2% load change, mostly short steps blocked
by a few inequalities. **Everything here was measured without feeders.**

"Cold" is the 120 PGLib cases with 1,000-14,000 buses; solved means within 1e-4 of the published objective in 100 iterations
(150 in the first table). "Warm" is 12 networks of 1,354-13,659 buses after four changes, 47 runs: load +1% and -2%, a 15% step
(each with ±1% noise per bus), and loss of the largest generator. case4917_goc at +1% is excluded because its cold reference
solve did not converge. Tolerances: primal and complementarity 1e-8, dual 1e-6.

## Decision

1. **Overshoot and repair.** A step may take a slack or multiplier to minus its present value; `step_pairs` then moves only
   those pairs back into the interior.
2. **One second-order corrector** for `ds * dz` of the direction at the chosen barrier, scaled by that direction's step length.
   Unlike Mehrotra's, it needs no affine direction, so the barrier is known before any solve.
3. **Barrier** `mean(s z) * max(0.1, (1 - last step)^2)`, from 10, and at least `min(mean(s z), 1e-3 * regularization)`.
4. **Shifted limits at a cold start:** voltage and angle slacks start at 0.1 or more, flow slacks at 1 or more.
5. **Balance softness** of `1e-5 * barrier`.
6. **Warm start** from the last solution, recentered at `3 * sum|P imbalance| / sum|P load|`.

Result: 198 of 198 PGLib cases, with iterations p50 19, p90 36 and maximum 87 (`python -m benchmarks.pglib`). Rules 1-4 were
chosen on the 120 cases and solved 77 of the other 78; rule 5 was then chosen to solve case24464_goc__api. Warm, as median
(maximum): +1% 13 (23), -2% 14.5 (23), 15% step 20 (29), generator loss 15.5 (42). The last two miss the target of 15. A warm start
gains nothing after a 15% step. There is no line search, so these rules carry no convergence guarantee.

## Each change by itself

Median iterations. The cold column uses every fourth of the 120 cases. Warm runs are recentered at 1e-3. Overshoot K lets a value reach -K times itself.

| rule | solves per iteration | cold (solved of 30) | +1% | -2% | 15% | generator |
|---|---|---|---|---|---|---|
| monotone, level tolerance 10 mu, factor 0.2 | 1 | 52 (30) | 25 | 33 | 103 | 32 |
| monotone, K = 2 | 1 | 40 (30) | | | | |
| rule 3's formula, K = 3 | 1 | 30 (30) | 15 | 19 | 57 | 20 |
| Mehrotra, second-order term times the affine step length | 2 | 35 (28) | 17 | 24 | 82 | 24 |
| + 2 Gondzio correctors | 3.5 | 26 (28) | 13 | 17 | 63 | 20 |
| + K = 1 | 3.3 | 24 (120 of 120) | 10 | 14 | 44 | 14 |
| + warm barrier from the imbalance | 3.2 | | 12 | 14 | 19 | 14 |

Cold on all 120. Each row changes one thing from the bold row above it.

| variant | solved | mean | p90 | maximum |
|---|---|---|---|---|
| **Mehrotra, Gondzio, K = 1, symmetric repair to 0.1 of the expected product** | 120 | 27.4 | 46 | 97 |
| the repair does not shift a slack when only its multiplier overshot | 120 | 25.4 | 36 | 56 |
| repair to 0.3 of the expected product | 119 | 24.8 | 38 | 63 |
| barrier floor from the regularization | 120 | 26.0 | 40 | 62 |
| **those three together** | 120 | 24.8 | 39 | 75 |
| repair to 0.5 | 119 | 23.6 | 34 | 57 |
| initial barrier 10 instead of 1 | 119 | 22.8 | 34 | 53 |
| initial barrier 10 and shifted branch limits | 120 | 21.7 | 28 | 50 |
| **rules 1-3, shifted branch limits, 1 Gondzio corrector (2.8 solves)** | 120 | 21.1 | 30 | 57 |
| no Gondzio corrector (2 solves; chosen, as the simpler one) | 120 | 22.6 | 33 | 57 |
| two second-order correctors (3.8 solves) | 120 | 20.6 | 32 | 57 |
| no barrier floor from the regularization | 119 | 22.6 | 30 | 85 |
| Mehrotra instead of rules 2 and 3 | 118 | 21.8 | 28 | 60 |
| monotone, level tolerance 10 mu, factor 0.2 | 119 | 29.0 | 37 | 50 |
| monotone, level tolerance 1000 mu, factor 0.1 | 120 | 25.2 | 38 | 77 |

Warm, the last row equals rule 3 (mean 15.3 for both; 22.2 with tolerance 10 mu). Holding the barrier fixed until a level
is solved therefore costs little if the level's tolerance is loose.

Softness, on the 132 cases with 1,000-30,000 buses (limit 110). Without it case24464_goc__api stalls with steps below 0.01
and multipliers above 1e7. The useful range is narrow.

| softness / barrier | 0 | balance 1e-6 | balance 1e-5 | limits 1e-5 | balance 1e-4 | balance 1e-3 |
|---|---|---|---|---|---|---|
| solved; mean iterations | 131; 24.0 | 131; 24.0 | 132; 24.7 | 132; 24.6 | 131; 29.4 | 124; 36.8 |

## What failed

- K = 10 solved 24 of 30 cold, and K = 100 solved 36 of 47 warm.
- A second-order correction of the constraints, by re-evaluating them at the trial point: mean 27.6 against 26.8.
- Equal primal and dual step lengths: 30.8 against 26.9. Capping the voltage step at 0.1 pu: 117 of 120.
- Scaling the inertia correction by variable type, range or slack solved 96-118 of 120, and a constant proximal term 114-117.
- Barrier floors from the primal or dual residual, and initial prices at the mean marginal cost: within one iteration.
- Raising the barrier tenfold after a short step solved case24464_goc__api and lost case30000_goc.
- A stored iterate at barrier 1e-3 was no better than the recentered solution (mean 28.4 against 29.9). Blending with the cold start,
  shifting all slacks and range-scaled recentering gave means of 14.6-17.5. The barrier value matters far more than the method.
- **Clipping the cold start's voltages into their bounds.** With ±0.9% windows at load buses, three feasible large cases did not converge.
  With unclipped voltages and shifted bounds, 13 of 13 converge in 17-39 iterations.
- **Eliminating voltages with equal bounds.** With generator voltages fixed at their optima, 7 of 8 networks failed in 100
  iterations. Widening the bounds to 1e-7 pu restores an interior: 13-48 iterations, and 155 on case10000_goc.
- **Starting at the midpoint of placeholder bounds** (1e9 MW) failed on 2 of 8. Truncating ranges to ±50 pu for the start solves all 8.

Still slow: locally nonconvex PEGASE cases (40-60 iterations; 109 on case9241_pegase without reactive limits).

## Diagnosis of infeasibility

With `cost_scale = 0` and both softnesses at 0.1 or 1, eight networks with doubled load, or 3,000 MW added at one bus, converge in 11-96
iterations. At 1e-2 and 1e-4, 5 of 32 runs did not converge in 100. The quadratic penalty spreads a violation over hundreds of buses, so only the largest
are meaningful. At softness 1 the barrier itself can leave residuals above 1e-6 pu on a feasible network.

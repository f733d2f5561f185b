# A true verdict became `did not converge` on a small base

**Found by** an independent test of [the stricter certificate](false-infeasible-on-small-base.md): 14 MW behind an angle limit that admits 13.8 MW, on 1 MVA.

**Cause.** On a small base the search stalls where the generators still have residuals, whether or not the case is feasible. 09ab128 called both kinds
infeasible. The stricter certificate refused both, and nothing followed for the infeasible ones.

**Fix.** If the diagnosis failed, no later run converged and `baseMVA` is below 100, the diagnosis is repeated on the network converted to 100 MVA.
Its certificate must pass the same test. It follows every run, so no iterate of a published case changes.

**Failed attempt.** Continuing the search on the case's base until the stricter test holds restored none of 21 verdicts.

**Check** against 09ab128, on 1,042 random networks with angle limits, of which 244 are infeasible and 797 are published on 100 MVA:

| Base in MVA | Verdicts for the 244: 09ab128 | Before this fix | Now | Verdicts for the 797: 09ab128 | Now |
|---|---|---|---|---|---|
| 100 | 244 | 244 | 244 | 0 | 0 |
| 10 | 213 | 211 | 244 | 0 | 0 |
| 1 | 239 | 179 | 244 | 159 | 0 |

Every published case keeps its objective, path and voltages exactly. `benchmarks.verdicts --max-buses 200 --scales 0.27 0.48 1.27 1.7 --ipopt-seconds 3`
has the same 32 solutions and 32 verdicts as 09ab128, and Ipopt finds all 32 infeasible. Nothing was run at full scale.

The one remaining network has a surplus of 9 kW and is feasible with 1% more load. The [strict diagnosis](edge-of-feasibility.md) gives its verdict.

**Cost.** Such a verdict waits for every run, about 200 iterations, and for one more diagnosis.
**Tests.** `tests/solver/test_verdicts.py`.

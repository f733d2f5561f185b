# A load stayed below `vminpu`, and feasible cases were lost

**Found by** an independent test of the solver's fixes, in 1 of 200 random grids.

**Symptom.** From a load scale of 1.46 to 1.53, cases ended with `load_jump`, `did not converge` or `infeasible`. Most were published with a tighter voltage limit.
09ab128 has the last two outcomes too.

**Cause.** A lagging load of model 4 had a power flow on each side of `vminpu`. Runs and the diagnosis stalled in the lower one, which violates the voltage
limit. No derivative shows that the load falls across the edge.

**Fix.** `LoadSide.BAND` confines every such port within 0.003 pu of its band to the band. It is a further choice of `loads_confined`. The last stage
of a failed solve, `loads_in_band`, applies it to the failing feeders. All scales from 1.44 to 1.53, in steps of 0.01, are now published.

**A second independent test** had one large load whose power flows are 0.005 pu apart, so the distance now grows with the feeder's excess, up to 0.02 pu.
With emergency limits its run converged in the lower power flow, and was published as degraded. `loads_confined` now compares such a solution with the band,
if a feeder with an excess has such a load. With and without emergency limits, that grid now meets its limits up to the engine's last feasible scale, 1.22.
Its unbalanced feeder cycled across the edge and failed just inside the band, so ports within a tenth of the distance on that side count too.

**Cost.** That stage took 14 to 40 iterations where it succeeded, and up to 88 where it did not. It follows all other stages, so these cases took up to 360 iterations.

**Limits.** The search remains local: it moves all nearby loads of a feeder together, and none that is farther from its band. All feeders concerned move together too, so one that cannot reach its band rejects the attempt.

**Test.** `tests/solver/test_load_below_its_edge.py` and `tests/solver/test_unbalanced_load_below_its_edge.py`.

# The export of a load between the sides of a jump did not replay

**Found by** a comparison with the OpenDSS engine.

**Symptom.** Within 1e-4 pu of `vminpu` or `vmaxpu`, the release check accepts any P and any Q between the two sides of a load of
model 3, 4 or 6. The engine's replay was 6.5e-3 pu off.

**Cause.** Where each side's power moves the voltage to the other side, the load's equations have no solution, and the engine cycles. The
solver publishes the mean of that cycle.

**Attempts.** Both were run on 30 feeders without controls, with one or two such loads on a bus. All 30 are published today.

| Stricter check | Outcome |
|---|---|
| Accept only either side | It refuses 20. Those feeders have nothing to move, so the whole grid would have no result |
| Require one fraction for P and Q, as the solver has | It refuses one right result, with two loads of similar power factors. It changes no published value, and the engine still has no such power flow |

**On public feeders.** In 12 intervals of the real day with 200 feeders, no load was between the sides. On the as-found day, seed 9771, loads of EPRI J1 were in 5 of 12,
always with one fraction for P and Q. With the formula of each load's own voltage, the power flow is up to 2.6e-3 pu from the published one.

A third attempt gave the solver only whole sides. Two intervals converged in 21 and 25 iterations. The third failed five runs and took 1,298 iterations. All
three still had loads on the edge that draw the power of the other side, 2e-3 pu off, so it was not kept.

Where a feeder has controls, a fix must keep each such load out of a range of voltages around its edge, which is a discrete choice for each port.

**Fix.** The export replaces such a load by generators of its solved power, as it does a DER that the engine would not follow. The
published values are unchanged, and the engine's own load still has no power flow there. On a
[floating neutral](floating-neutral-not-reproduced.md), where the jump moves voltages by 0.03 pu, the release check refuses the result.

**Test.** `test_load_on_a_jump_replays_in_the_engine` in `tests/formats/opendss/test_exported_state.py`. The published power has
a strict expected failure in `tests/solver/test_load_jumps.py`.

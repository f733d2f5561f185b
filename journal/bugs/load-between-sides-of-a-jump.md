# A load on a jump of its model got a power that it never draws

**Found by** a comparison with the OpenDSS engine.

**Symptom.** Within 1e-4 pu of `vminpu` or `vmaxpu`, the release check accepted any P and any Q between the two sides of a load of
model 3, 4 or 6. The engine's replay was 6.5e-3 pu off.

**Cause.** Where each side's power moves the voltage to the other side, the load's equations have no solution, and the engine cycles. The
solver published the mean of that cycle.

**Attempts.** Both were run on 30 feeders without controls, with one or two such loads on a bus. All 30 were published.

| Stricter check | Outcome |
|---|---|
| Accept only either side | It refuses 20. Those feeders have nothing to move, so the whole grid would have no result |
| Require one fraction for P and Q, as the solver has | It refuses one right result, with two loads of similar power factors. It changes no published value, and the engine still has no such power flow |

**On public feeders.** In 12 intervals of the real day with 200 feeders, no load was between the sides. On the as-found day, seed 9771, loads of EPRI J1 were in 5 of 12,
always with one fraction for P and Q. With the formula of each load's own voltage, the power flow is up to 2.6e-3 pu from the published one.

A third attempt gave the solver only whole sides. Two intervals converged in 21 and 25 iterations. The third failed five runs and took 1,298 iterations. All
three still had loads on the edge that draw the power of the other side, 2e-3 pu off, so it was not kept.

A fourth made the export replace such a load by generators of its solved power. That hid the error from the replay, and is removed.

**Fix.** The stage `loads_confined` follows a converged run. Each port that lacks its own side's power, or is within 1e-6 pu of a jump, gets one side's formula and a
hard voltage bound 2e-6 pu inside that side. The run continues, and this repeats until no port is on a jump. The bounds are further voltage limits of a network that is
compiled again, because a delta load's port need not have a limit, and a priced limit is soft. The warm start omits them, so its format is unchanged.
The side toward the band is tried first, since it leads away from the voltage limits. Feeders that fail try the lower sides, then the upper ones.

The release check now requires each load's own formula. Its fit of the powers on an edge, and a feeder's range of draws, are deleted.

Bounding every port near an edge at once would need one run only. It was not built: a feeder with many loads around an edge would be left almost no range of voltages.

**Check.**

| Workload | Outcome |
|---|---|
| 800 cases on small random feeders with such loads | The same 772 are published as before; 52 need the stage |
| 1,800 more | 115 need it, and none is refused. The engine's own loads replay all 242 feeders of those within 1e-6 pu |
| The as-found day, 200 feeders, seed 9771, from 10:00 to 20:00 | The stage never fails |
| The as-found day at full scale, seed 28301, four intervals each from 12:00 and 19:00 | All eight need it, for 15 to 259 ports, and it never fails |

**Cost.** Each repetition takes about nine iterations. At full scale the stage took 9 to 40, and the objectives at noon stayed within 4e-5 of 09ab128's.
The first feasible side is kept, and the other can be cheaper. A case in which no side has a power flow, such as a feeder without controls at a fixed bus voltage,
now fails the release check with `load_jump`. It was published with the wrong power before.

**Test.** `tests/solver/test_load_jumps.py`, and `test_load_on_an_edge_must_draw_the_power_of_its_own_side` in `tests/verification/test_feeder_check.py`.

# A feeder that no shedding can help

**Problem.** Under `[shortage]`, one feeder could still fail the grid: by an overvoltage, by an export, or by a limit that it meets only at a bus voltage that the network cannot supply.

**Decision.** If the diagnosis finds a violation that involves feeders, or fails, the stage `feeder_test` minimizes the feeders' violations with free shedding, and with a thousandth of their usual penalty, so that the network's limits hold.
A certificate in which only feeders are violated shows that neither shedding nor any dispatch helps. A failed search is no evidence, and changes nothing.

| The grid | Those feeders |
|---|---|
| `[shortage]` and `[emergency_limits]` | Are solved by themselves at the bus voltage that the search reached, instead of 1 pu. The existing rules for unavoidable excesses then apply |
| `[shortage]` | Are de-energised: the solver replaces each by an open circuit, and the result has zero voltages and a shed fraction of 1 |
| `[emergency_limits]` | Are the verdict's cause |

Only violations of at least half the largest count in one search, which is then repeated. A feeder with a gross overvoltage pulls its bus down, and can take a healthy neighbour below its limit.

| Rejected | Why |
|---|---|
| The ordinary diagnosis alone | With emergency limits, its feeders outweigh the network, so it shows a false surplus after 293 iterations, and no reachable voltage. With hard limits, its verdict is used if `feeder_test` fails, as it did in 1 of 3 cases of a back-fed delta load |
| This search before the diagnosis | Feasible cases paid for it: 3 of the scarcity tests |
| Reducing the slope of a gross violation in this search, as the diagnosis does | Its certificate became accurate only at a barrier at which such a feeder diverged |
| Shedding wherever an emergency limit is exceeded at 1 pu | Not run. All loads of a feeder shed one fraction, so one overloaded service transformer would cost a part of the whole feeder's load |

**The release check** recognises a de-energised feeder from the result, and requires `[shortage]`. As for any shed load, it does not prove that this was necessary.
It accepts an emergency excess that the idle feeder avoids at 1 pu only if the feeder without load does not clearly avoid it at the published voltage, and the buses' limits permit no common shift to 1 pu.

**Not carried.** The next interval finds the same feeders again, so that no decision outlives its cause. That costs a failed run and one or two searches.

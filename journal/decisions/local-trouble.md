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
So if feeders that need opposite changes of voltage were de-energised, each group is [tested again](../bugs/healthy-feeder-is-de-energised.md) without the other.

| Rejected | Why |
|---|---|
| The ordinary diagnosis alone | With emergency limits, its feeders outweigh the network, so it shows a false surplus after 293 iterations, and no reachable voltage. With hard limits, its verdict is used if `feeder_test` fails, as it did in 1 of 3 cases of a back-fed delta load |
| This search before the diagnosis | Feasible cases paid for it: 3 of the scarcity tests |
| Reducing the slope of a gross violation in this search, as the diagnosis does | Its certificate became accurate only at a barrier at which such a feeder diverged |
| Shedding wherever an emergency limit is exceeded at 1 pu | Not run. All loads of a feeder shed one fraction, so one overloaded service transformer would cost a part of the whole feeder's load |

**The release check** recognises a de-energised feeder from the result, and requires `[shortage]`. As for any shed load, it does not prove that this was necessary.
It accepts an emergency excess that the idle feeder avoids at 1 pu only if the feeder without load does not clearly avoid it at the published voltage, and the buses' limits permit no common shift to 1 pu.

**Not carried.** The next interval finds the same feeders again, so that no decision outlives its cause. That costs a failed run and one or two searches.

## Attempts that failed

| Open defect | Attempt | Result |
|---|---|---|
| A floating neutral reaches an unstable power flow | Start such a feeder by raising its load in 30 steps | Failures fell from 23 to 8 of 45 inputs. But two of those inputs and one existing test, all published before, then failed. The solver has no test of a neutral's stability with which to choose between the two starts |
| A load has no power flow on either side of its jump | Under `[shortage]`, shed 5% until no load is on a jump | It was published, after 110 to 120 iterations and with 30% of the load shed. The rule would also shed wherever confining the load succeeds, because derating must precede the searches. Without `[shortage]`, the release check names the load |
| Parallel tap changers must move | Let each have a ratio stage although their windings share ports | They stayed held: a stage must be equivalent to one element's tap, and parallel ones circulate a current. Moving them together needs a new kind of device |
| An overload beyond its emergency limit rises to hold a normal limit | Bound it by its least value at the highest ordinary bus voltage | Its test passed, but one service transformer then caused a redispatch of 41 MW, which `test_small_overload_does_not_redispatch_the_region` forbids. The two rules conflict unless the bound gives way to generation costs and not to normal limits |
| A feeder sheds 4.6 kW without a shortage, at seed 1032 | Start `without_shedding` at a barrier of 1, or with ten times its cost weight | The same result in both |
| A shortage lowers taps, and their move limits delay the recovery | Hold every device in a run that may shed load | On one small grid, the next interval had 0.950 instead of 0.941 pu, but each interval of the shortage shed up to 93 kW more. It would also stop a tap that relieves an undervoltage |

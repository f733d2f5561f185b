# Four kinds of contribution still left a tap out of reach

**Found by** an independent test of the [first fix](contributed-limits-strand-a-tap.md).

**Symptom.** Every later interval of the region was `infeasible`.

| Trigger | Cause | Fix |
|---|---|---|
| A stated tap, with `[emergency_limits]` | The check was skipped, but an emergency limit that a feeder can meet at 1 pu is a constraint | The check runs with the emergency limits as hard limits. Passing the policy to the lone feeder failed, because its fixed bus voltage made every excess unavoidable |
| A stated tap in a grid's first interval | Without a last voltage, any voltage within the bus's limits sufficed | Five voltages are sampled, and each at which the region's own table is feasible must pass |
| A `hold` with a wider limit, while the load rises | Only a stated `setting` was ever excluded | The rows are excluded once the tap is more than half of an interval's moves behind |
| `hold = false` with a wider limit, where the region holds the tap | The next interval was assumed to be able to undo a move | Both ends of the tap's reach must meet the region's limits |

**Test.** `tests/service/test_contributed_positions.py`.

**Cost.** Grids with emergency limits now pay for the check, and a first interval up to six times. A true `hold` can be excluded, as can a first interval's true position that suits only some bus voltages.
A load that needs over half of the moves in one interval can still outrun a held tap.

# The origin of a ramp limit

**Problem.** A ramp limit applied once from the last published result, however old. In a five-generator grid with 10 MW
ramps and a load that rose 15 MW per interval, a feeder overload failed four intervals. The load was then 75 MW from the
origin, with 50 MW of ramp, and every later forecast failed with a growing "active power deficit".

**Where the elapsed time lives.**

| Option | Outcome |
|---|---|
| Compute it from the two forecast times whenever the state is applied | A stored case would replay with wider limits than it had, and an exported state would need the grid's interval |
| Store the origin's time in the initial state | The same dependence on the interval, which is a policy that can change |
| Store `interval_count` in the initial state, empty for 1 | Chosen. Older states keep their meaning, and an ordinary interval does not encode the table twice |

The unit is the grid's own interval, not five minutes: for a grid that runs every 15 minutes, five would triple its limits.
A study keeps one interval, because its time is only that of its submission.

**Naming the cause.** The multipliers of the least-violation point would show at no cost that ramp limits bind. They also
bind when the load exceeds the whole capacity, where lifting them does not help. So an infeasible case with ramp limits
runs the search for a feasible point once more without them, and blames them only if that succeeds. This lengthens only
cases that have already failed.

**A generator that loses its load** could not ramp to zero, which failed the whole region for one step-up transformer. It
is now exempt, and its island is shut down if its `Pmin` is positive.

## Matching generators at 12b0ed2e

State follows an element into a new model version. A DER or device is identified by its feeder and name, and a generator by
the first of these that applies:

1. its [name](../../docs/reference/operating-limits.md#identifiers-of-generators-and-branches). Two different names are two generators
2. its bus, with unchanged limits or unchanged costs. Identical generators keep their order
3. its order among the remaining generators of its bus, if their count is unchanged

If rule 2 reorders a bus's generators although each row kept its limits or its costs, they are ambiguous and have no
match. Names prevent that.

A generator without a match must be within its ramp limit of every output that it may have had:

- that of each previous generator without a match at its bus; without one, of each with equal limits, or else at a bus that has no generator now
- 0 MW, unless it is unnamed and its bus has as many generators without a match as before

So a new generator ramps from 0. If no output is within reach of them all, the case fails and names the generators. Give their
`measured_p_mw` in the first forecast of the new model version.

`tdopf solve` has no last result. Give it `--initial-state` with such a table, or with the previous interval's result
directory. If an earlier release wrote that result, and a fixed device's setting in it differs from the model's, the forecast must give
that device's `setting`. The same holds for that result's `devices.parquet`; any other table overrides the model, with a warning.
In a table, a row without a value, or with an unknown generator and no `bus`, is an error. Other unknown
elements and columns are ignored with a warning.

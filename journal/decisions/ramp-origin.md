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

# An emergency rating was exceeded although the feeder could meet it

**Found by** an independent test of feeders, against the OpenDSS engine.

**Symptom.** Four tap steps would have brought a line within its emergency rating, at a voltage between the normal and the emergency maximum.
The line was published 2% above that rating, as unavoidable.

**Cause.** The standalone solve prices normal and emergency limits together, and its minimum counted as proof that an excess is unavoidable.

**Fix.** If that minimum exceeds an emergency limit by less than 25% or 0.25 pu, the feeder continues from it with a negligible price on its normal limits.
That state replaces the minimum if it meets more kinds of emergency limit.

| Tried | Result |
|---|---|
| One solve, with the normal prices times 0.03 | The overload remained, at 1% |
| The same, times 0.001 | It was removed. But that state also sets the bounds of unavoidable overloads, which would then demand emergency voltages |
| A second, cold solve with the emergency limits as normal ones | Right, but 14% more CPU time per warm forecast |
| The continuation | Right, and 0.87 against 0.88 core-seconds |

The times are single runs of `real_day --local --as-found --feeders 60 --seed 7 --hours 18-19`, whose results did not change.

**Test.** `test_emergency_rating_is_met_by_exceeding_a_normal_voltage_limit`.

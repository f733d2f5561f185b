# An operator's wider limit moved a bus voltage out of reach

**Found by** an independent test of the [check of device positions](contributed-limits-strand-a-tap.md).

**Symptom.** With `max_voltage_change_pu = 0.005`, six intervals with a wider limit let a bus drift from 1.011 to 1.041 pu. The next five were `infeasible`.

**Cause.** A bus voltage is carried state with a hard move limit too, and only devices were checked against the next interval.

| Option | Outcome |
|---|---|
| Exclude the rows once the region's limits fail at the last voltage | Not built. The bus is then a whole change limit away, so the return is only marginally feasible. With a margin, the rows would be excluded whenever they matter |
| **Bound the bus voltage, as `fallback_setting` bounds a device** | Built. The leader bisects for the end of the feeder's voltage window under the region's rows, and the bound is half a change limit beyond it. It is part of the initial state, so replays and the verifier have it |

The first version still lost an interval with optimized taps: the window counted on a tap's move toward the limit, while the tap moved away. The devices are therefore checked at the window's end.

**Cost.** Two standalone solves for each feeder with wider limits, and up to about ten where the bound applies; only with `max_voltage_change_pu`. A bound that the network cannot meet makes the attempt infeasible, and so excludes the rows.

**Tests.** `test_wider_limit_does_not_move_a_bus_voltage_out_of_reach`, for both limits, with fixed and optimized taps, and from the first interval. `test_bus_voltage_is_not_bounded_where_the_rows_need_it`.

# An operator's wider limit moves a bus voltage out of reach (open)

**Found by** an independent test of the [check of device positions](contributed-limits-strand-a-tap.md).

**Symptom.** With `max_voltage_change_pu = 0.005`, six intervals with a wider limit let a bus drift from 1.011 to 1.041 pu. The next five were `infeasible`.

**Cause.** A bus voltage is carried state with a hard move limit too, and only devices are checked against the next interval.

| Option | Outcome |
|---|---|
| Exclude the rows once the region's limits fail at the last voltage | Not built. The bus is then a whole change limit away, so the return is only marginally feasible. With a margin, the rows would be excluded whenever they matter |
| Bound the bus voltage, as `fallback_setting` bounds a device | Not built yet. It needs the feeder's voltage window under the region's rows, and a new column of the initial state for replays and the verifier |

**Test.** `test_wider_limit_does_not_move_a_bus_voltage_out_of_reach` is expected to fail.

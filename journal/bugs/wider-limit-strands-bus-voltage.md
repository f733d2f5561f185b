# An operator's wider limit moves a bus voltage out of reach (open)

**Found by** an independent test of the [check of device positions](contributed-limits-strand-a-tap.md).

**Symptom.** With `max_voltage_change_pu = 0.005`, six intervals with a wider limit let a bus drift from 1.011 to 1.041 pu. The next five were `infeasible`.

**Cause.** A bus voltage is carried state with a hard move limit too, and only devices are checked against the next interval.

| Option | Outcome |
|---|---|
| Exclude the rows once the region's limits fail at the last voltage | Not built. The bus is then a whole change limit away, so the return is only marginally feasible. With a margin, the rows would be excluded whenever they matter |
| Bound the bus voltage, as `fallback_setting` bounds a device | Built in 764d3526, and reverted. The bound was half a change limit beyond the feeder's voltage window under the region's rows. An independent test gave a neighbour at the bus a load that needed more: 4 of 7 intervals were `infeasible`, or shed up to 2.9 MW, and b9ffad89 publishes them all. A hard bound gives up a certain interval for a possible one |
| Price the bound below shedding and excesses | Not built. The master has no priced voltage limit in the base case |

**Test.** `test_wider_limit_does_not_move_a_bus_voltage_out_of_reach` is expected to fail. `test_wider_limit_lets_a_neighbour_have_the_bus_voltage_that_it_needs` fails with the hard bound.

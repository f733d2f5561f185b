# A battery's duty in its own feeder

A reduced feeder has no limits, so the plan sold a battery's energy before an overload in its feeder. With hard limits,
the later interval was then infeasible.

Each worker now finds, per interval, the lowest output at which the exact feeder stays within its limits
(`solver/feeder/duty.py`). The plan gets it as the battery's lower bound. A negative one limits charging.

- A power flow with the batteries charging at full power screens each interval. Several intervals [share one](secure-interval-speed.md#reduce).
- A feeder that fails it is solved at the last bus voltage, with free devices and a cost of 300 $/MWh on its batteries' output.
  Later intervals start from that solution.
- The bound has a margin of 2.5% of the battery's range. Without one, the test's later interval was infeasible by 0.013%,
  because the binding setpoint follows an offer and not the plan.

## Cost and gain

With 200 as-found feeders and five intervals, it takes 7-10 ms of CPU per feeder. From 15 to 102 feeders need the solve; a cold one takes 4-13 ms, and a
later interval 2-5 ms. At 18:30, 35 batteries have a duty to discharge. At full scale, the whole reduction took [1.0 s and 39 core-seconds](../measurements/time-breakdown.md).

It decides the cases of `test_battery_keeps_its_energy_for_a_later_overload_in_its_feeder`. On the as-found day of seed 6121, 15:00-21:00, it gained nothing
measurable: 2,700,740 $ with it and 2,701,287 $ without, the same feeders beyond emergency limits, and 14.4 binding iterations against 12.6.

## Limits

- A duty is a bound, so the plan meets one that is worth 300 $/MWh at any price. No other threshold was tried.
- The bus voltage is that of the last result, or a higher one of the last plan. [Later changes](followable-plan.md) also divide a duty by the batteries' energy, and limit the devices' moves.
- A duty to charge is not found, since generation can be curtailed.
- Exact feeders inside the plan's iteration were not built. A prototype took 5.3 times the CPU time of a binding solve for six intervals.

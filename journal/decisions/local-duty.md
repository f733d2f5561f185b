# A battery's duty in its own feeder

A reduced feeder has no limits, so the plan sold a battery's energy before an overload in its feeder. With hard limits,
the later interval was then infeasible.

Each worker now finds, per interval, the lowest output at which the exact feeder stays within its limits
(`solver/feeder/duty.py`). The plan gets it as the battery's lower bound. A negative one limits charging.

- A power flow with the batteries charging at full power screens each interval.
- A feeder that fails it is solved at the last bus voltage, with free devices and a cost of 300 $/MWh on its batteries' output.
  Later intervals start from that solution.
- The bound has a margin of 2.5% of the battery's range. Without one, the test's later interval was infeasible by 0.013%,
  because the binding setpoint follows an offer and not the plan.

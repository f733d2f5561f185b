# The plan counted on more than a battery's feeder can export

**Found by** a lead of an independent test of look-ahead, from reading. A battery of 2 MW behind a trunk of 650 kW made a slow unit start too late, and the interval was `infeasible`.

**Cause.** A reduced feeder had a battery's lowest output, but not its highest.

**Fix.** `DutyFinder.find_highest_outputs` gives it. That costs a power flow per interval and feeder with a battery, and a solve where that exceeds a limit.
So it runs only on grids with ramp limits and without `[emergency_limits]`, under which a shortage pays for more export.
At the last bus voltage, which losses had drawn up to the feeder's limit, a battery could export nothing. It therefore uses at most 1 pu.

**Test.** `test_slow_unit_covers_what_a_battery_cannot_export` in `tests/local/test_followed_plans.py`.

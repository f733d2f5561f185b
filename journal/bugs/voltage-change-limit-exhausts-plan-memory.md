# With `max_voltage_change_pu`, a plan's memory was quadratic in the buses

**Found by** an independent test of the solver: 4.9 GiB instead of 0.5 GiB on `case10192_epigrids` with three advisory intervals.

**Cause.** The join of the intervals takes an array's first axis for its rows. `own_voltage_limits_pu` has the buses on its second, so each advisory interval got an array of buses by buses.

**Fix.** The joined network omits that field, which only verdicts use. No other field has that shape.

**Test.** `tests/solver/plan/test_plan_memory.py`.

# The MATPOWER export counted line reactors twice

**Found by** an independent test of transmission models.

**Symptom.** A bus with a 50 Mvar line reactor had a mismatch of 56 Mvar.

**Cause.** The writer moved the admittance to the bus, but the flows still included it.

**Fix.** The exported flows are computed without it. A file with DC lines now says that it needs `toggle_dcline`.

**Test.** `test_export_with_branch_shunts_balances_at_each_bus` in `tests/results/test_derived_values.py`.

# Invalid data in an unused MATPOWER row failed every solve, or refused the file

**Found by** an independent test of transmission models.

**Symptom.** NaN limits of a generator with status 0 gave residuals that are not finite. A placeholder cost of one refused
the case, and so did `RAMP_10` after `define_constants`.

**Cause.** Unused rows were masked by multiplication, costs were checked in every row, and the list of constants was
incomplete.

**Fix.** Rows are masked by selection. An unused generator with an invalid cost is locked out, so only its return is refused.
A returning branch is also checked for a self-loop. The constants are tested against MATPOWER's own `idx_*` files.

**Test.** `test_invalid_unused_row_is_an_error_only_when_it_returns` in `tests/local/test_islands.py`;
`test_every_constant_that_matpower_defines_has_its_value`.

# A verdict said "0 MVA above the rating"

**Found by** an independent test of [the corrected deficits](deficit-understated-behind-large-branch.md), in 64 of about 1,300 verdicts.

**Cause.** A binding limit was selected by its multiplier, but its excess had the barrier's slack subtracted and was clipped to zero.
The row in `violations.parquet` then had a `value` equal to its `bound`.

**Fix.** One amount both selects a row and gives its excess. For a binding limit that is the softness times the multiplier, which is its excess
without the barrier's slack. Only the report changes.

**Cost.** None. **Test.** `tests/solver/test_verdicts.py::test_listed_branch_limits_are_exceeded`.

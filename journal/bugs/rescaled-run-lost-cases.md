# The rescaled run lost cases that it had solved

**Found by** an independent test of the solver: of 320 deficit forecasts, 3 were lost against 293715a and 2 gained.

**Symptom.** A deficit that lower feeder voltages remove ended as `did not converge`.

**Cause.** [Crossing the feeders' windows](rescaled-run-held-by-windows.md) makes some runs fail, and no run followed after `beyond_emergency_limits`.

**Fix.** The stage `rescaled_retry` then repeats the run with the usual windows.

**Cost.** One more run in a solve that would have failed.

**Replaced.** Both names were deleted when emergency limits became [constraints](../decisions/emergency-limits-as-constraints.md). The test remains.

**Test.** `tests/solver/test_rescaled_windows.py`.

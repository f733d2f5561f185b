# One overloaded feeder failed a grid with optimized taps

**Found by** an independent test of the [handling of collapsed feeders](../decisions/local-trouble.md), before its release.

**Symptom.** Under `[shortage]`, three IEEE 34 feeders shared a bus. With one's load scaled by 26 or 29, the case ended as `did not converge`. b9ffad89 published both.

**Cause.** The overloaded feeder now sheds load from its cold start. So when the first run ended, before the others could shed, they had the largest residuals.
All three then lost the ordinary rounding of their taps, which no run had tried. The later runs maximized the margin or held the taps, and stalled at positions that left a node below its limit.

**Fix.** Under `[shortage]`, a first run that ends without the shedding variables and with fractional devices does not change the device policies.

| Cold solves, one feeder overloaded | Before | After |
|---|---|---|
| Three IEEE 34 feeders, integer scales 4-32 | 2 fail, and 4 take over 300 iterations | None does either. At most 274 iterations |
| 95 cases not used for the fix: 1, 2, 3 or 5 of them, or one with two IEEE 13 feeders, at scales 3.5-39.5 | None fails, and 8 take over 300 | None fails, and 1 takes over 300 |

**Cost.** Some cases take longer, such as 274 instead of 105 iterations. Shed load changes by at most about 3%, in either direction, and rises most where the slow solves had found better positions.

**Open.** A run can still stall at whole positions that are infeasible, as in b9ffad89.

**Test.** `tests/solver/test_neighbour_feeders.py` checks the policies.

# An interface with equal limits left a feasible case without a result

**Found by** an independent test of security: `case162_ieee_dtc__api` with a scheduled interchange of 0 MW ended with a wrong inertia.

**Cause.** The equality was two inequalities 1e-7 pu apart. Their slacks had to vanish at the first barrier, so their multipliers reached 1e8. And the step
treated a row that shortened it as one to avoid, and raised its multiplier, although an equality's step is prescribed.

**Fix.** A family lists its pairs of coinciding limits: interfaces, angle differences and generating units. Each such row is relaxed by 2e-7 pu plus 0.003 times
the barrier, and the step never raises its multiplier. Variables with equal bounds were fixed already.

Failures among 140 random areas of PGLib networks of 73-500 buses, which all converge with a band of 0.01 MW:

| Variant | Failures |
|---|---|
| Before | 30 |
| A regularization of the two rows, of 1e-11; 1e-9; 1e-7 | 35; 24; 12 |
| Only a gap of 0.03 times the barrier | 5 |
| Only multipliers that are not raised | 8 |
| The latter with a constant gap of 4e-7 pu | 1, in twice the iterations |
| **All three** | 0 |

The missing regularization, which was the first guess, was thus not the cause. On 420 unseen areas none fails, and they take 8,610 iterations against the band's 8,564.
Equal angle limits had failed in 1 of 70 cases, and now fail in none of 210 unseen ones, with 14% more iterations than a band.

**Test.** `tests/solver/test_equal_limits.py`.

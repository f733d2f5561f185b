# Frequent forecasts multiplied `max_tap_moves`

**Found by** an independent test of look-ahead.

**Symptom.** With forecasts a minute apart and a limit of 1, a tap moved 5 positions in one interval.

**Cause.** Each forecast had the whole limit.

**Fix.** Moves accrue at fixed times: a step from `t0` to `t1`, in intervals, has `floor(limit * t1) - floor(limit * t0)` of them.
Rounding `limit * (t1 - t0)` down would have frozen every tap under steady short steps, and a carried credit would have been
further state. A longer gap still has one interval's limit.

**Test.** `tests/local/test_device_moves.py`.

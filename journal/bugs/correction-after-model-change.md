# A correction ignored the ramp limits of a new model version

**Found by** an independent test of the coordinators. After `grid add` introduced a ramp limit of 5 MW, a correction moved a generator
by 114 MW. With secondary costs, it had one interval to ramp instead of twelve, and was called infeasible.

**Cause.** A correction reused the initial state of the result that it replaced. That holds only what the old model needed, and
the interval count of the old policy.

**Fix.** A correction derives its state like any forecast, from the newest published forecast of an earlier time, which it finds in
the case list. If that result is lost or expired, it uses the replaced result's state if that has the origins that its model needs.
Otherwise it is treated like [any case whose origin is lost](lost-latest-result.md).

Storing every setpoint in every initial state was rejected: it enlarges each result, and does not help results that are already stored.

**Cost.** A correction reads a page of cases and three tables. **Test.** `tests/service/test_origins.py`.

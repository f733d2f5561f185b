# Health reported nothing while a grid published nothing

**Found by** several independent tests, whose outages left `problems` empty.

**Cause.** Health listed the states of nodes and replicas, but never their outcome.

**Fix.** These are problems now: a newest forecast that failed or missed its deadline, one that is pending after half of its deadline, a lost
latest result, missing mirrors, a worker without storage, a collection that cannot start twice in a row, and a configured etcd member without
a vote. Any other stale result is a warning, because a grid need not receive regular forecasts.

**Cost.** `tdopf health` exits with 1 after an infeasible forecast, until the next publication or its withdrawal.

**Test.** `tests/service/test_health.py`.

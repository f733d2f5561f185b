# Health reported nothing while a grid published nothing

**Found by** several independent tests, whose outages left `problems` empty.

**Cause.** Health listed the states of nodes and replicas, but never their outcome.

**Fix.** These are problems now: a newest forecast that failed or missed its deadline, one that is pending after half of its deadline, a lost
latest result, missing mirrors, a worker without storage, an upgrade that leaves no worker of a coordinator's build, a collection that cannot start twice in a row, and a configured etcd member without
a vote. An infeasible forecast and any other stale result are warnings: the verdict is a right answer, and a grid need not receive regular forecasts.

**Cost.** `tdopf health` exits with 1 after a missed deadline, until the next publication or its withdrawal.

**Test.** `tests/service/test_health.py`.

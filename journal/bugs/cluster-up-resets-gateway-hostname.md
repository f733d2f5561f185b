# `cluster up` reset an edited gateway hostname

**Found by** an independent test of the cluster commands.

**Symptom.** The gateways returned to 127.0.0.1, without a message.

**Cause.** The code that reserves their ports set the hostname at every start.

**Fix.** It does so only for a new cluster. `up` adds an edited hostname to the certificate, and refuses one that the machine cannot bind before it stops anything.

The new test failed once under load with "port is not available". A stop had returned as soon as the supervisor's main thread was a zombie, when other
threads can still hold the port's lock. It now waits for them.

**Cost.** None.

**Tests.** The last in `tests/cluster/supervisor/test_offline_moves.py`, and `test_supervisor_exit.py`.

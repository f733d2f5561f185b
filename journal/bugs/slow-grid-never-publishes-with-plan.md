# With advisory rows, a slow grid never published

**Found by** an independent test of limits.

**Symptom.** A grid whose cold solve took 78% of the deadline missed every interval. So did the secure day on two networks of full size.

**Cause.** The calibration solve used 40% of the time and was discarded, and the same solve then started again. A missed forecast left no warm start.

**Fix.** [The solve without a plan comes first](../decisions/one-deadline.md), calibrates the feeders, and is published if no time is left.

**Test.** `tests/local/test_deadline.py`.

**Cost.** On a cluster, a forecast with advisory rows is solved twice; see [the measurements](../measurements/one-deadline.md).

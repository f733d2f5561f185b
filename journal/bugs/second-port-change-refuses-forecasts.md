# A second change of a supervisor's port stopped submissions

**Found by** an independent test of the supervisors.

**Symptom.** The operator applied a new port for one host of three, and then for another, before restarting either. Every submission got 503 until one had restarted.

**Cause.** A supervisor listens at its former address until it restarts, and a submission needs a majority of the members' supervisors to confirm the time.
`apply` allowed one address change for each revision, but did not check that the previous one had taken effect.

**Fix.** `apply` probes the supervisors, and refuses an address change that would leave only a minority answering. A host with so many members that the others are
no majority is exempt, because no order of steps avoids its outage.

**Cost.** While one host of three is down, another's port cannot be changed.

**Test.** The last in `tests/cluster/supervisor/test_address_changes.py`.

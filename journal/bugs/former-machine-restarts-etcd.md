# A former machine restarted etcd beside its successor

**Found by** an intermittent failure of `test_former_machine_that_regains_the_address_does_not_resume_its_old_log` in CI.

**Symptom.** The former machine ran its member on a log that lacked a write which only its successor and one other member had.

**Cause.** The failure did not repeat in 32 runs, but 3 of them showed its one failed exit. Once the successor has acknowledged an entry, the leader's
heartbeat makes the former machine's etcd panic with `tocommit is out of range`. In one, its gate restarted it at once: the other hosts were asked for
a successor only before the first start, and periodically. If the successor stopped before the next probe, it was never detected.

Reading that code showed a second gap. Nodes are reconciled once a second, so a conflict that a later probe cleared within that second stopped nothing.

**Fix.** After a failure, the gate asks the other hosts before it starts etcd again. A conflict is kept until a reconciliation has consumed it.
A member that a signal ended resumes without that request, as after a pause; [machine identities](../decisions/machine-identity.md) have since closed that window, and replaced the request.

The test took any absence of the process for the supervisor's decision. It now waits for that decision, and then asserts the absence.

**Cost.** While a host does not answer, a restart after a failure takes up to 3 s longer.

**Tests.** The test for this fix failed in 6 of 6 runs without it and passed in 18 of 18 with it. Its successor is
`test_member_of_a_former_machine_does_not_take_its_successors_identity_after_a_failure` in `tests/cluster/supervisor/test_former_machine.py`.

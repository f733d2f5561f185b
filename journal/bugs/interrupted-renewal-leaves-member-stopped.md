# A repeated `renew-certificates` reported success with an etcd member stopped

**Found by** an independent test of the operator's tools. The loss of one more host then stopped the service.

**Cause.** The command restarted a member with two calls, and its repetition skipped a member that was down. Reading found two more faults: it recorded the pending restarts only after the authority had changed, and it
restarted a member that the quorum needed.

**Fix.** The supervisor restarts the member within one call, which outlives the caller. The record is written first. A restart that would interrupt the quorum is refused, with the names of the members to start.

**Cost.** The first renewal of an authority of 7f6e97a7 needs upgraded replica hosts.

**Tests.** The second of `tests/cluster/supervisor/test_killed_commands.py`, and `test_renewal_restarts_no_member_that_the_quorum_needs`.

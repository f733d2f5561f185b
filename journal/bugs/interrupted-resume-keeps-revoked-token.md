# An interrupted `resume` left a revoked token valid

**Found by** an independent test of the operator's commands, in [the replacement of saved tokens](restoration-revives-token.md).

**Symptom.** Every host was rebuilt from saved files, and `cluster resume --accept-data-loss` was interrupted during etcd's first election.
Its repetition exited with 0 and replaced nothing. A revoked admin token then deleted a grid.

**Cause.** Only the command's memory held the duty to replace the tokens, and only the supervisors' memory held the gateways' stop.

**Fix.** Before etcd starts empty, each host stores `token-replacement-pending`, and runs no gateway while that file exists. Any later `resume`
replaces the tokens and removes the files. A host that is rebuilt meanwhile copies the file from the others. Health names the command.

A second independent test kept a gateway's host down during the interrupted command; on its return, the revoked token rotated the admin token.
A gateway now also asks a majority of the etcd members' hosts before it trusts its first read of etcd, or one in which a token's record has vanished.

The first test also showed that a node that was stopped during its start lost the reason for its stop. It keeps that now.

**Cost.** A host that is down when the files are removed [removes its own](resumed-log-revives-token.md) a minute after its start.

**Test.** `test_interrupted_resume_admits_no_saved_token_and_its_repetition_replaces_them` in `tests/cluster/backup/test_backup_outages.py`,
and `tests/cluster/backup/test_absent_gateway.py`.

# An etcd member that moved back had its old log

**Found by** an independent test of the operator's commands.

**Symptom.** That log, at index 805 of 4,499, counted as intact in a recovery. With one lost disk, it could have hidden a loss.

**Cause.** The former host kept the directory in place.

**Fix.** It moves the directory to `replaced/` once the successor serves with a verified database. On a host that is down until the member
has moved back, it stays, and is the one old disk that a recovery tolerates.

**Cost.** None.

**Test.** `test_former_host_sets_the_directory_of_a_moved_member_aside` in `tests/cluster/etcd/test_etcd_moves.py`.

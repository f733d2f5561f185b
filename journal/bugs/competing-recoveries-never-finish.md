# Competing recoveries superseded each other for ever

**Found by** an independent test of the fixes to etcd's supervision.

**Symptom.** After a power loss of all hosts with a nearly full log file, etcd never started: each host logged "recovery ... has been
superseded", without end.

**Cause.** The first *waiting* member coordinates, and a member does not wait while it reads its log. The one that finished first
therefore started a recovery of its own. That was harmless while a recovery confirmed its stops at once, but the
[comparison of the logs](recovery-prefers-abandoned-log.md) had put a second read between the two steps.

**Fix.** A stop grants the recovery a lease, which its coordinator renews every 0.5 s. A member starts no recovery during it. A faster
parser was rejected: it would only move the size or the load at which this happens.

These steps also take longer with a larger log or database, and had a fixed timeout. Each timeout now doubles after a failure:

| Step | Timeout | Its expiry used to |
|---|---|---|
| Stopping a member and reading its log | 120 s | Repeat the recovery |
| Reading an entry in a recovery | 30 s, now 120 s | Count as "no conflict" |
| Reading the peers' entries in a rejoin | 30 s | Replace an intact directory |
| Waiting for a surviving member's replay | 60 s | Stop that member again |
| Hashing a database | 60 s | Keep an empty member from joining |

**Cost.** A recovery that follows a failed one starts at least 3 s later. A rejoin waits while no serving peer's supervisor answers.

**Tests.** `test_hosts_with_long_logs_recover_from_a_power_loss` and `test_timeout_is_not_reported_as_an_absent_entry` in
`tests/cluster/etcd/test_etcd_log_reading.py`. No test waits for one of the doubled timeouts.

# A coordinator kept the former names of failure domains

**Found by** an independent test of the cluster, by reading; reproduced in simulation.

**Symptom.** If a domain took another's former name, its workers were reached through the other machine's relay until the coordinator restarted.
During a pending forecast, a lost machine also counted as silent under both of its names. No result was wrong.

**Cause.** `reachable_relays` and `monitor_domains` only added names.

**Fix.** Both follow the configuration.

**Cost.** None.

**Test.** `test_renamed_failure_domains_keep_their_relays_and_a_lost_one_is_silent_under_its_new_name` in `tests/cluster/coordinator/test_relays.py`.

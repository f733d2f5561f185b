# An earlier release's `move-node` still discarded the last copy

**Found by** an independent test of the fixes to the configuration.

**Symptom.** With every host upgraded, three consecutive moves from an administrator's machine that was not made every saved
result unreadable.

**Cause.** That release sends the new configuration without a vote or a check of the replicas, and the supervisors adopted it.

**Fix.** Once every host is upgraded, a supervisor refuses a configuration, and the steps of an etcd recovery, from a caller of
protocol 1.

**Cost.** The earlier release reports the refusal as "Not reached" and exits with 0. The change does not take effect.

**Test.** `test_upgraded_hosts_adopt_no_configuration_from_an_earlier_release` in `tests/cluster/supervisor/test_upgrade_state.py`.

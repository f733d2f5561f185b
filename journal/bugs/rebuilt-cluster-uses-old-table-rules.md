# A rebuilt cluster read forecast tables by an earlier release's rules

**Found by** an independent test of the fixes to the configuration.

**Symptom.** With three of four hosts rebuilt from saved files, a PV system with scale 0 was published at 45.5 kW.

**Cause.** The saved files omit `common-format-version`, and the hosts cannot establish it again while one is absent. They behaved
as during an upgrade, although `restore`, which read the administrator's copy, had accepted the cluster as upgraded.

**Fix.** `resume` on an empty etcd, and every `restore`, send that version to the supervisors. `restore` refuses if none records it.

**Test.** `test_rebuilt_hosts_use_the_current_formats_while_another_host_is_absent` in `tests/cluster/backup/test_backup_outages.py`.

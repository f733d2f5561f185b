# An edit that `cluster apply` refused took effect

**Found by** an independent test of the operator's commands.

**Symptom.** `cluster apply` refused a `cluster.toml` without the second storage group. The next `cluster scale` sent that
file to every host, and 8 of 8 results lost their node voltages.

**Cause.** One file was both the operator's draft and the configuration in effect. A command took it as the predecessor,
so `check_transition` compared the edit with itself. Supervisors adopted any higher revision unchecked.

**Fix.** Nodes and commands read `adopted-cluster.toml`, and only `apply` and `up` read `cluster.toml`. A command takes
the predecessor from the supervisors. Each supervisor validates what it is sent or fetches: the transition if it is the next
revision, and otherwise what no sequence of changes may alter. The transition check now also covers addresses and ports,
`cluster_id`, two replicas on one host, and the last gateway or coordinator. In a directory without the adopted file, the
other hosts outvote an edit.

An adopted change leaves an edited `cluster.toml` alone. Moving the edit aside was considered and rejected: a later
`apply` would have succeeded without it.

**Cost.** An edit needs `apply` or `up`; restarting a node does not activate it.

**Tests.** `test_refused_edit_is_neither_distributed_nor_discarded` in `tests/cluster/supervisor/test_config_changes.py`, and
`test_supervisor_refuses_an_invalid_successor_from_any_sender` in `tests/cluster/config/test_config.py`.

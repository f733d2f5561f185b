# A host without a free byte kept its old configuration

**Found by** an independent test of the operator's commands.

**Symptom.** After `add-storage-group`, its gateway gave 503 for new results, its collector reported intact blobs as lost, and its supervisor
exited at the next start.

**Cause.** Nodes receive a configuration only through its file. The search for lost blobs assumed that the collector knows every group.

**Fix.** The supervisor keeps a reserve file, and deletes it while it writes a configuration. If the write still fails, it continues on the old one,
as a cut-off host does, and tries again. A collector reports no loss while a storage node knows more groups than it does.

**Cost.** 1 MiB on each host.

**Tests.** `tests/cluster/supervisor/test_config_on_full_disk.py`, and `test_collector_whose_configuration_lacks_a_group_reports_no_loss` in
`tests/cluster/collection/test_unreachable_group.py`.

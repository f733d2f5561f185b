# An earlier release's backup silently omitted data

**Found by** an independent test of upgrades and backups.

**Symptom.** After every host had been upgraded, `cluster backup` from an administrator's machine that had not been exited with 0.
Its snapshot lacked the batches, which its release did not know.

**Cause.** The command reads etcd and the storage nodes directly, and nothing compared its release with the cluster's.

**Fix.** The protocol version is 2. Once every host is upgraded, a node answers a peer of version 1 only `GET_STATUS`, so that
backup fails at its first read from storage. Dropping version 1 from the handshake was rejected: `cluster status` would show a healthy
cluster as down at the end of each upgrade.

For later upgrades, `backup` itself now refuses hosts of a newer directory version.

**Cost.** The administrator's machine must be upgraded before the next backup.

**Test.** `test_storage_refuses_an_earlier_release_only_once_every_host_is_upgraded` in
`tests/cluster/supervisor/test_upgrade_state.py`.

"""The etcd client, and the safe start-up of etcd members."""

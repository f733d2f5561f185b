# Text in etcd's log made the supervisors discard its directory

**Found by** an independent test of the storage nodes.

**Symptoms.** A slow GET for the grid "permanently removed" put that text into etcd's log. At etcd's next exit, each
supervisor set its member's directory aside, and the catalog was lost.

**Cause.** The gate inferred a removed identity from the log's text, and acted without a quorum.

**Fix.** Nothing reads that log. A rejoin compares the identity in the write-ahead log with the cluster's member list.
Without a quorum, a removed identity is one more reason for which [etcd exits](recovery-chooses-failing-member.md). An exit
alone replaces nothing either: etcd must exit twice, and must be able to run on the host and to bind its ports.

**Test.** `test_text_in_the_log_file_and_a_used_port_replace_no_directory` in `tests/cluster/etcd/test_etcd_rejoin.py`.

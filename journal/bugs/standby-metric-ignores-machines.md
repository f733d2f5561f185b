# A standby on its primary's machine counted as a standby

**Found by** an independent test of the operator's tools: with one of two hosts down, `tdopf_feeders_without_standby` was 0, and the other
host's loss left every feeder cold.

**Cause and fix.** The count ignored failure domains. If the configuration has workers in several, it now counts only a standby in another
domain than its primary's. A draining host is not among them.

**Test.** `test_standby_on_its_primarys_machine_counts_only_in_a_cluster_of_one_machine`.

# `add-storage-group` waited for a concurrent command's group

**Found by** reading the code; reproduced by adding a group between its two reads of the configuration.

**Symptom.** It could return before its own nodes served.

**Cause.** It took the group's number from the first read, and added the group to the second.

**Fix.** It records the number of the group in the configuration that it proposes.

**Test.** `test_addition_of_a_storage_group_waits_for_its_own_nodes_after_a_concurrent_one` in `tests/cluster/supervisor/test_config_changes.py`.

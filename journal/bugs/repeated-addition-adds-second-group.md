# Repeating an interrupted `add-storage-group` added a second group

**Found by** an independent test of the operator's commands, which killed the command while it waited for the new nodes.

**Cause.** Nothing told a repetition from the request for a further group, and a group cannot be removed.

**Fix.** The command stores the new group's number in its data directory until it has printed the status. A repetition that finds that group
completes its addition, and says so. A repetition that names other hosts, or uses another directory, still counts as a new request.

**Test.** `test_repetition_of_an_interrupted_addition_adds_no_second_storage_group` in `tests/cluster/supervisor/test_config_changes.py`.

# A killed first `cluster up` could not be repeated

**Found by** reading each command for the test that kills it after each step.

**Cause.** It wrote the members' bootstrap markers before the configuration, and a repetition took `nodes/` for a cluster's data.

**Fix.** Only other files in the nodes' directories count as data.

**Test.** The last of `tests/cluster/supervisor/test_killed_commands.py`.

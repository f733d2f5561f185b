# A rolling upgrade could leave no coordinator with workers

**Found by** an independent test of upgrades.

**Symptom.** With workers only on hosts without a coordinator, upgrading both coordinator hosts first stopped publication until a
worker host was upgraded. The documented order allowed that.

**Cause.** A coordinator solves only on workers of its own build, because the rows of a solve mean the same only within one.

**Fix.** The procedure now begins and ends with a coordinator host, so one build always has both. The test's control run, in that
order, published after every host. The code cannot repair another order: no process of the old build is left to coordinate,
and solving across builds could give a wrong result.

**The layout now prevents it.** If no host has both a coordinator and workers, `add-host` and `scale` add a coordinator beside workers. It has workers of
its build in any order, except while its own host restarts. It campaigns after the others, so a dedicated host normally leads. Rejected: temporary workers on
the coordinators' hosts, whose memory was not sized for them. A layout of an earlier release changes only with one of those commands.

**Test.** The last in `tests/cluster/coordinator/test_rolling_upgrade.py`.

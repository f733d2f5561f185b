# A rolling upgrade could leave no coordinator with workers

**Found by** an independent test of upgrades.

**Symptom.** With workers only on hosts without a coordinator, upgrading both coordinator hosts first stopped publication until a
worker host was upgraded. The documented order allowed that.

**Cause.** A coordinator solves only on workers of its own build, because the rows of a solve mean the same only within one.

**Fix.** The procedure now begins and ends with a coordinator host, so one build always has both. The test's control run, in that
order, published after every host. The code cannot repair another order: no process of the old build is left to coordinate,
and solving across builds could give a wrong result.

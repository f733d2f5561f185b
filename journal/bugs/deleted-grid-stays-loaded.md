# A deleted grid stayed in the workers' memory

**Found by** an independent test of the coordinators: a grid that was deleted just after its leader's crash was still loaded 90 s later.

**Cause.** Only the leader unloaded its grid, with one message to the workers that were reachable then.

**Fix.** Every coordinator asks each worker for its grids, every 10 s and after each deletion, and unloads those that etcd does not have.
It reads etcd after the worker's report, so a lagging watch cannot unload a new grid. The heartbeat was not used, because health
shows its details.

**Cost.** One small call per worker and coordinator every 10 s. **Test.** `tests/cluster/coordinator/test_unloading.py`.

# Another grid's solve kept a slow worker from being demoted

**Found by** reading, in an independent test of the coordinators, and reproduced in simulation.

**Cause and fix.** One counter of consecutive slow solves served all grids, so a grid that did not use the worker reset it. Each grid now has its own.

**Test.** `test_worker_that_is_slow_in_one_grid_is_demoted_despite_the_solves_of_another`.

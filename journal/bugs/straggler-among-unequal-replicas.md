# On hosts with different processors, a straggler stalled every round

**Found by** an independent test of the fix for [unequal replicas](unequal-replicas.md). One of three hosts used other OpenBLAS kernels, and
its worker was stopped for 2 s at a time. A forecast took 22 to 52 s instead of 0.6 s.

**Cause.** Each standby refused its hedge, because its state differed, so each round waited for the primary. A stalled primary was given up
only if no standby had its warm start.

**Fix.** Once replicas have diverged, an attempt sums each worker's delays. Beyond 0.5 s and a quarter of the attempt's duration, the solve
starts again without that worker. It also counts as slow for demotion. Omitting the diverged standby from the stall check was rejected:
that misses a worker that is slow but answers queries, and a standby that has taken over a feeder and then straggles.

**Cost.** On such hosts a straggler costs that delay and one restart. A second one in the same case is left out only if it answers no query.

**Test.** `test_solve_restarts_without_a_straggler_whose_standbys_compute_other_bits`.

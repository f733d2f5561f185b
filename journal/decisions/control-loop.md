# Compiling a feeder's control loop

Python ran the steps between a feeder's kernels: the coupling, the trust region, the stopping tests, the choice of limits and the
reply. That was a fifth of the feeders' time, and more once the network was reduced. A rejected step also factored its checkpoint again.

## Options

The obstacle was that the set of inequalities grows during a command, and the kernels cannot allocate.

| Option | Why not |
|---|---|
| Each feeder's arrays at full capacity, twice, with swapped linearizations (the prototype) | Since every limit is screened, most of that memory would be unused. An estimated 2 GB of address space |
| Return to Python, or call back, to grow the arrays | Each loop would need to resume in its middle. Not built |
| **Iterate in the thread's scratch memory, and keep a compact immutable copy per feeder** | Chosen in bbb8819 |

A command imports the state, iterates and exports the next one. The state includes the linearization, so a checkpoint or a saved
solution is a reference, a warm start is a prefix, and neither RETRY nor RESTORE factors. The price is the two copies: `memmove` is
about 5% of a worker's samples.

## Gain

CPU ms per feeder and warm forecast, before and after, in single runs side by side on a busy machine.

| Workload | START | STEP | RETRY | Rounding | All |
|---|---|---|---|---|---|
| Generated, 2,400 feeders, seed 1503, 3 forecasts | 0.54 to 0.40 | 5.57 to 4.14 | 3.28 to 1.40 | | 9.40 to 5.94 |
| Real day, 2,400 feeders, 5 intervals | 0.42 to 0.28 | 3.11 to 2.07 | | 1.13 to 0.80 | 4.66 to 3.17 |
| As found, 100 feeders, 4 intervals | 0.73 to 0.49 | 5.48 to 4.26 | 0.51 to 0.26 | 2.51 to 2.20 | 9.22 to 7.21 |

The generated and as-found runs took the same iterations and factorizations. The real day took 14.0 iterations against 13.4 (14.0
against 14.8 with 200 feeders), at an equal cost. The workers' memory rose by 80 to 110 MB in all, or 4%.

## Left

A generated feeder factors 1.15 to 1.2 times per accepted round, and one is the least that an exact reply at a new barrier allows. Half of START
is still NumPy, which builds the case's problem.

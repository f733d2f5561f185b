# The feeder kernel

## Problem

One 1,700-node feeder repeated in cache took about 0.6 ms per Newton step. With 75-100 feeders per process, a round of
PROBE and ADVANCE (1.25 factorizations) took about 2 ms per feeder. The budget for that round is 0.6 ms.
**The budget is not met:** the changes below bring the round from 1.86 ms to 1.45 ms on a fully loaded machine.
The section "Warm solves" records a second series of changes; the figures before it predate them.

## Design

- **Row-vector SIMD blocks.** A block is a Numba value type with one vector per row (`solver/static_blocks.py`).
  The prototype put one bus in each lane instead. That needs a lane schedule and padded state, and its lane use fell from 74% to 26%
  between depths 62 and 166. Row vectors do not depend on the tree's shape, and the same formulas compile to tiled
  loops for sizes that have no static kernel.
- **Loops as carried copies.** A cluster carries copies of the earlier buses that a loop still needs, so a meshed feeder
  is a tree with larger blocks along its loops, and one recursion serves both.
- **Runs driven from Python.** The first version dispatched on the size inside one kernel and took 200 s to compile.
  Clusters are now sorted into about four runs of one size each, whose kernels compile in parallel.
- **P is symmetrized** at every cluster with a control in its subtree. Without that, balance residuals stalled at 1e-6
  to 1e-4 with active limits. With it they reach 1e-14.

## Method

`python -m benchmarks.feeder_kernel GRID --recording commands.npz` now replays a warm solve.
For the first series it replayed the 79 commands of a cold solve of a
200-feeder grid, with 75 feeders per process. The mean feeder has about 1,040 clusters, 1,780 voltage limits, 680 load
ports and 90 DERs. The machine is a 32-vCPU Zen 5 virtual machine, shared with other work at a load average of 20-70.

Other work changed one version's CPU time from 0.99 to 1.65 ms per round, which hid every gain in consecutive runs.
The comparisons therefore ran each version in its own processes and alternated between them after every command.

| Microseconds per feeder, 8 processes, three replays | Before | After |
|---|---|---|
| PROBE | 133, 131, 135 | 83, 88, 84 |
| ADVANCE | 1678, 1729, 1773 | 1342, 1364, 1381 |
| Cold START | 4446, 3570, 4124 | 3356, 3316, 3541 |
| Construction (one run) | 26,600 | 23,700 |

Cold solves of two grids take the same 12 and 39 iterations, pass the verifier, and change their objectives by less
than 1e-14 of their value. Recompiling the feeder and master kernels took 26 s (88 core-seconds), about as before.

## Each change's own gain

Each row is relative to the version of the row above: the round's mean over three alternating replays in two
processes. Differences below about 2% are within the noise.

| Change | Round | Where it acts (microseconds per round) |
|---|---:|---|
| No reference counting in kernels that do not allocate | -4.0% | Everywhere |
| Passive network by blocks; vectorized inequality reductions and logarithms; two-lane complex loads and stores; currents and multipliers combined only for a step that is taken (measured together) | -7.4% | |
| Huge-page arena for the network and the iterate (later removed) | -3.0% | |
| Arrays instead of named tuples as arguments (three cost 6.7 us per call); prefetched limit matrices | -4.4% | `evaluate_inequalities` 178 to 107 |
| Large products broadcast their left operand from the stack, with lazy transposes | -1.3% | Three-phase elimination 3,314 to 2,704 instructions |
| Prefetched load data, also in the arena; two-lane transfers and controls | -5.3% | `assemble_loads` 109 to 71 (91 without the arena), DERs 63 to 55, transfers unchanged |
| Vector row operations in dynamic blocks | -1.0% | Dynamic elimination 123 to 107 |
| Prefetching in both sweeps | -4.6% | Three-phase substitution 105 to 78 |
| Prefetching in network assembly and limit evaluation | -2.7% | `assemble_network` 108 to 91 |

## What failed

- **Huge pages.** A bump allocator over 16 MB chunks made the final round 5% faster (1,312 against 1,377 us), but START
  0.6 ms slower. That leaves about 1% of a 14-round solve and 3% of a 40-round one. One live feeder could also keep a
  whole chunk allocated, so it was removed.
- **Fewer instructions.** Removing 18% of the three-phase elimination's instructions gained 3% of its time, and made
  the substitution slower (85 to 101 us) until it prefetched. Prefetching gained more than any arithmetic change.
- **Reference counting** was the first suspect and explained only 4%.
- **Paired stores** of the lower and upper voltage limits gained nothing (105 to 104 us).
- **Voltage limits in slot order** gained about 20 us. Not adopted, because it needs a permutation in the diagnostics.
- The first figures included the compilation of `center_pairs` in every process. `load_kernels` now compiles it.
- Not examined: 4K aliasing. The virtual machine has no hardware counters.

## Roofline

Estimates per feeder and round, from instruction counts and array sizes:

| Resource | Demand | Rate | Bound |
|---|---|---|---:|
| Vector arithmetic | 0.75 million instructions | 2 per cycle at 2.6 GHz | 0.14 ms |
| Memory | 1.6 MB: sensitivities 0.43 and iterate 0.19, each read and written; model 0.35 | 13 GB/s per process, measured | 0.12 ms |

The round is about ten times the bound. By kernel, including dispatch and the timer:

| Kernels | Microseconds per round |
|---|---:|
| Sweeps and network assembly, 1-3 conductors | 576 |
| The same for 6 conductors | 83 |
| The same for dynamic sizes (two clusters per feeder on average, 82 in the worst) | 158 |
| Inequalities: evaluation, condensation, assembly, recovery | 262 |
| Loads and DERs | 144 |
| Combining and taking steps, and the source | 131 |

A sampling profile puts 22% of the time in the interpreter, NumPy and Numba's dispatcher, over about 55 calls.

## Warm solves

The replay is one warm START and 18 ADVANCE (24.5 factorizations per feeder) of the 200-feeder grid's second forecast,
without PROBE. One process per version holds 50 ordinary feeders and the grid's 13 feeders with nine-conductor clusters
(32 such clusters on average). The versions alternate after every command on one core, at a load average near 30.

| Microseconds per feeder: mean and range of six replays | Before | After | Change |
|---|---|---|---:|
| START, ordinary | 1484 (1169-1751) | 1125 (791-1485) | -24% |
| ADVANCE, ordinary | 1236 (1075-1297) | 1122 (1055-1186) | -9% |
| START, nine conductors | 4822 (3862-5967) | 3444 (2525-4202) | -29% |
| ADVANCE, nine conductors | 5546 (4644-5962) | 4356 (3827-4644) | -21% |

START varies most, because a replay has only one. Compiling all kernels takes about 110 core-seconds instead of 97.
Cold and warm solves of two grids take the same iterations, and their objectives change by less than 1e-13 of their value.

Each row below is relative to the row above, over two to six replays. Differences below about 4% are within the noise.

| Change | ADVANCE, ordinary | ADVANCE, nine conductors | Where it acts |
|---|---:|---:|---|
| Dynamic blocks in 6x8 tiles, without BLAS or NumPy operators | -2% | -9% | |
| One call per Newton stage (`newton.py`); limit values without their changes for a factorization; no copy for the window; aligned workspace; START's NumPy code in kernels; cached workspace layout (measured together) | -7% | -2% | Nearly all of START's gain. Time outside kernels falls from 27% to 19% |
| Dynamic blocks in an arena, without reference counting; vectorized window | +1% | -13% | Window 46 to 22 us |

What gained nothing:

- **Fewer reference counts in inner loops**, with aligned heap blocks. Atomic operations and `malloc` remained 20% of a
  nine-conductor feeder's time until the arena replaced them. The arena's cost is memory: it reserves 96 blocks of the
  largest cluster per thread, and an elimination uses about 70.
- **Prefetching** the voltage limits' blocks and the loads' rows, although the profile shows those loads as hot.
- **Denormals:** none occur in the blocks, vectors, sensitivities or iterate after the last round.
- **Page faults:** the operating system takes 0.5% of a repeated START, because the allocator reuses the freed memory.

## Remaining options

1. The workspace (1.25 MB) and the feeder's own data (1 MB) exceed the 1 MB L2 cache, and each assembly pass traverses
   the blocks again. Sorting the ports by cluster and assembling inside the upward sweep would touch each block once.
2. The sweeps still take three calls per run. A Numba `StructRef` as the only argument takes 1.6 instead of 4.2 us
   per fused call, which is about 1.5% of a round.
3. A feeder with nine-conductor clusters still takes four times as long as an ordinary one. Carried copies have no
   impedance, so most of Z is zero there, and the products could skip those rows and columns.
4. Construction is mostly SciPy's overhead on about 110 small sparse matrices in `build_branch_form`.

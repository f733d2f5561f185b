# The feeder kernel

## Problem

One 1,700-node feeder repeated in cache took about 0.6 ms per Newton step. With 75-100 feeders per process, a round of
PROBE and ADVANCE (1.25 factorizations) took about 2 ms per feeder. The budget for that round is 0.6 ms.
Three series of changes follow, in order. The first brought that round from 1.86 ms to 1.45 ms on a fully loaded machine,
and the second ("Warm solves") gained a further 9%. The third ("Chunks and borders") halved what remained.

## Design

- **Row-vector SIMD blocks.** A block is a Numba value type with one vector per row (`solver/linalg/static_blocks.py`).
  The prototype put one bus in each lane instead. That needs a lane schedule and padded state, and its lane use fell from 74% to 26%
  between depths 62 and 166. Row vectors do not depend on the tree's shape, and the same formulas compile to tiled
  loops for sizes that have no static kernel.
- **Loops as carried copies.** A cluster carries copies of the earlier buses that a loop still needs, so a meshed feeder
  is a tree with larger blocks along its loops, and one recursion serves both.
- **One kernel per size, called by address.** The first version dispatched on the size inside one kernel and took 200 s
  to compile. The second called each size's kernel from Python. They now compile in parallel, and one compiled call
  reaches them through a table of addresses.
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

## Chunks and borders

Each version runs in its own process, which holds 100 feeders of a generated grid and replays a warm solve. The
versions alternate after every command, at a load average of 10-30 on 32 vCPUs. The same code took 0.62 to 1.04 ms per
factorization as other work came and went, so only ratios within one run are comparable.

The totals are for 200 feeders, seed 7: one START and 14 rounds of PROBE and ADVANCE, with 20.3 factorizations per
feeder in both versions. They come from four simultaneous runs, one per core, and predate the last row of the next table.

| Microseconds per feeder | Before | After | Ratio |
|---|---|---|---:|
| All commands, per factorization | 624-778 | 326-401 | 1.91-1.97 |
| START | 771-923 | 413-520 | 1.66-1.87 |
| Round, 91 radial feeders | 638-782 | 372-448 | 1.71-1.77 |
| Round, 9 looped feeders | 3,000-3,970 | 1,160-1,520 | 2.57-2.75 |
| Round, the slowest feeder (12 conductors) | 7,090-9,790 | 3,130-4,360 | 2.22-2.41 |

Repeated in cache, one step of IEEE 8500 fell from 2.18 to 0.93 ms, and one of IEEE 13 from 60 to 11 us.
Compiling every kernel on four cores takes 27 s instead of 31 s (one run each).

| Change, relative to the row above | Per factorization |
|---|---:|
| Assembly and elimination by chunks, with reused blocks that stay in L1; one packed argument; float32 currents and multipliers; no static six-conductor kernel | -18% to -22% |
| Copies as a border of 6x6 tiles (`border.py`); voltage limits sorted, with vectorized terms and float32 columns; current limits as rank-three row updates; P and Q of a load in two lanes; prefetching; shorter pivot chains (measured together) | -29% |
| Linearization in one call; the correction in `step_pairs` only for chunks that need it | -4% |
| A short path for loads far from their edges | -1.5% |
| Recentring in one call; cached workspace views (START -7%) | -1% |

The border is the same recursion with the zero rows of Z left out. It needs the copies' multipliers to equal the upstream
ones, which `set_boundary` enforces. Only buses of more than three conductors still use dynamic blocks.

**Single precision** for the stored columns gains 3.4%. Residuals of the public feeders still reach 1e-13, because each step corrects
the previous one's rounding. Its effect on convergence is small, but was unfavourable in both series:

| Iterations, and factorizations per feeder | float64 | float32 |
|---|---|---|
| 30 forecasts, 200 feeders (before the series: 419 and 621.8) | 420 and 621.8 | 427 and 628.6 |
| 20 forecasts, 400 feeders with deferred steps | 345 and 338.2 | 348 and 339.8 |

Rounding alone moves single solves as much: one took 13 iterations before the series and 18 after it, in float64.

What gained nothing, within a noise of about 2%:

- **Hiding latency:** factoring D next to the inversion, spreading the prefetches, prefetching loads' and DERs' data.
  A feeder repeated in cache is only 18% faster than a cold one, so instruction count matters more than memory.
- **Chunks** of 1,024 or 4,096 elements instead of 2,048.
- **Broadcasting 4x4 operands from the stack**, as the 6x6 products do.
- **A scalar `step_pairs`**, which was slower than computing both branches in vectors.
- **Huge pages** through `glibc.malloc.hugetlb=1`.

## Remaining options

The shares are from a sampling profile of the 400-feeder grid, before the [network reduction](network-reduction.md).

1. The elimination takes 33%. One cluster per lane would suit the one- and two-conductor laterals (16% with their
   substitution), whose trees are wide, but needs a second layout for every term.
2. Python takes 20%, now mostly in `solver.py`, `barrier_problem.py` and `reply.py`.
3. Loads take 7%, one port at a time.
4. Construction takes 15 ms per feeder, mostly SciPy's overhead on about 110 small sparse matrices in `build_branch_form`.

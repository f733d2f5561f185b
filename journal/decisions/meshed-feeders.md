# Meshed feeders

## Problem

The IEEE 342-node network (391 buses, 1,170 nodes) took about 5 s per master iteration at 2ed56e9. The
[feeder kernel](feeder-kernel.md) eliminated buses in the reverse depth-first order of a spanning tree, and carried a copy of
one bus per open loop. Here a cluster carried up to 53 buses, and its cost grows with the square of that count.

## Options

The cost is counted as the sum, over buses, of the squared number of buses that are coupled to it when it is eliminated.

| Order | Widest front | Cost |
|---|---|---|
| Depth-first, as in 2ed56e9 (counted from its clusters) | 53 | 460,000 |
| Minimum degree, keeping the remaining network connected so that each bus has a branch to a parent | 42 | 79,165 |
| Minimum fill, with the same restriction | 42 | 79,073 |
| Minimum fill, unrestricted | 21 | 10,243 |

A separate solver for such feeders, on SuperLU or the master's block LDLᵀ, was not built. It would assemble loads, DERs,
ratio stages and limits a second time, and SuperLU gives no inertia.

## Decision

Unrestricted minimum fill, for the meshed part of a feeder with more than four loops. The existing sweeps are then a
multifrontal factorization. In that order, 88 buses have no remaining neighbour when they are eliminated. Each gets an empty
branch, which the branch form already grounds and compensates as it does a floating winding, so no equation changed. Stiff
lines and ratio stages keep their direction, because their admittance cannot be used.

CPU time of one linearization and step, the least of 30 repetitions (3 for the first row) on a loaded machine. Equal work varied by about 40%.

| Change, cumulative | Time | Per node, against the European LV feeder in the same run |
|---|---|---|
| 2ed56e9 | 340 ms | 2,700 times |
| Minimum fill (d6cabda) | 5.0 ms | 43 |
| Copies move to the parent as 6x6 tiles, rows in the inner loop | 3.8 ms | 43: within the noise |
| A copy's current is no variable, so the factors shrink from 10.6 to 2.3 MB; blocks are shared among sizes (5d9d720) | 1.9 ms | 22 |

The tiles gained little while the factors did not fit in the cache, which was a wrong first guess at the bottleneck.

The target is ten times a radial feeder. The tile products then took 43% of the time and the transfers to the parent 21%. The
12,400 pairs of tiles need about 2.5 million vector multiply-adds, or an estimated 0.35 ms at two per cycle: four times a radial
feeder by themselves.

Writing the copies' tiles straight into the parent's block, computing half of the symmetric D, and prefetching (275a124) gained 19%
in the median and 10% in the least time, with both versions on one core. The transfers fell to 4%. The [reduction](network-reduction.md) made
radial feeders faster still, so the ratio did not improve. It skips clusters with a border: the 175 passive leaves here hold only 8% of the tile
pairs, and the 110 passive separators 68%.
## Less data movement

With 1,068 monitored limits, as in an as-found solve, the border's update took 42% of a step and the limit rows' dense blocks and coefficients over 20%. d27bb4b
lowered the least time of a linearization and step from 2.42 to 1.05 ms. Each part's gain is estimated from the two profiles:

| Change | ms |
|---|---|
| P takes two products per tile instead of three, as `N'(new A)` contains `Y' Theta⁻¹ Y`. P and D exist only below the diagonal. The pivots are factored once per cluster, not per tile | 1.01 to 0.50 |
| A limit row stores only the copies that it uses, and adds its P to the cluster's own block (assembly, recovery and evaluation) | 0.51 to 0.14 |
| The bus's elimination no longer adds a dense limit block, or clears a wide scratch block | 0.32 to 0.14 |
| One transfer per tile, also for the bus (transfers, the sweep down and the voltages) | 0.31 to 0.10 |

Sweeping depth-first (e8aefd3) then shrank the blocks from 2.6 to 1.2 MB. That gained 9% when other feeders ran in between, and nothing in the least time of a repeated step.

Together: `benchmarks.feeder_factorization --mesh-sides 10 20` on an as-found grid of 100 feeders (seed 931), 9294ff6 with and without these
changes, three alternating runs on a quiet but slower machine. The times are of a whole command, in microseconds. Twelve forecasts had the same median and maximum iterations and the same last objective.

| Feeder | Nodes | Before | After | IEEE 342 per node, as a multiple |
|---|---:|---|---|---:|
| IEEE 342 | 1,170 | 4,402, 4,125, 4,127 | 2,817, 2,798, 2,739 | |
| 10x10 mesh | 303 | 1,512, 1,344, 1,390 | 818, 850, 817 | |
| 20x20 mesh | 1,203 | 11,878, 10,850, 10,942 | 7,571, 7,668, 7,484 | |
| EPRI Ckt7 | 2,452 | 745, 716, 719 | 733, 734, 731 | 8 |
| EPRI Ckt24 | 7,522 | 1,964, 1,947, 1,918 | 1,964, 1,951, 1,933 | 9 |
| EPRI K1 | 1,751 | 321, 314, 311 | 327, 320, 315 | 13 |
| SMART-DS | 851 | 137, 134, 136 | 138, 137, 137 | 15 |
| IEEE 8500 | 8,531 | 1,125, 1,082, 1,168 | 1,114, 1,106, 1,086 | 18 |
| European LV, most of which the reduction eliminates | 2,721 | 95, 94, 94 | 96, 95, 96 | 68 |

**The target is still missed: 13-15 times the two radial feeders nearest in size, instead of 20-22.** The 5,400 unordered pairs of copies need eight
6x6 products each, as a dense LDLᵀ with 12x12 blocks does. With the bus's tiles that is 2.1 million vector multiply-adds, or 0.4 ms at two per cycle and 2.6 GHz, against the 1.05 measured.

| Not adopted | Result |
|---|---|
| Seven other scores for the order | At best 5% fewer tile pairs (fill per neighbour), and from -5% to +11% on four square meshes |
| 120 randomized orders | At best 1% fewer |
| Supernodes, which would save loading and clearing the copies' tiles | An estimated 10%. Only 40% of the pairs keep their indices in the parent |
| Eliminating the 175 passive leaves | An estimated 8%, and their limit rows would become dense |
| Two tiles per pass; one row for parallel cables; no columns for copies in the state | An estimated 6%, 4% and 4% |

## Checks

Twenty-five random 5x5 meshes of cables, stiff switches, single-phase ties and regulators (`tests/solver/test_meshed_feeders.py`):
18 agree with monolithic Ipopt within 10⁻⁶. The other seven are overloaded, and `tdopf` calls them infeasible. With optimized
taps, the 19 feasible ones give the depth-first order's objective within 10⁻⁶.

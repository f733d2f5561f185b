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

**The target of ten times a radial feeder is missed.** The tile products take 43% of the time and the transfers to the parent 21%. The
12,400 pairs of tiles need about 2.5 million vector multiply-adds, or an estimated 0.35 ms at two per cycle: four times a radial
feeder by themselves.

Writing the copies' tiles straight into the parent's block, computing half of the symmetric D, and prefetching (275a124) gained 19%
in the median and 10% in the least time, with both versions on one core. The transfers fell to 4%. The [reduction](network-reduction.md) made
radial feeders faster still, so the ratio did not improve. It skips clusters with a border: the 175 passive leaves here hold only 8% of the tile
pairs, and the 110 passive separators 68%. Eliminating those as dense supernodes is the next step; it was not built.

## Checks

Twenty-five random 5x5 meshes of cables, stiff switches, single-phase ties and regulators (`tests/solver/test_meshed_feeders.py`):
18 agree with monolithic Ipopt within 10⁻⁶. The other seven are overloaded, and `tdopf` calls them infeasible. With optimized
taps, the 19 feasible ones give the depth-first order's objective within 10⁻⁶.

# A verdict omitted independent causes

**Found by** a reading of the docs. A feeder's lesser kind of violation was never listed, nor an imbalance below a tenth of the largest.

**Cause.** The least violation spreads each cause over other limits. Both rules hid those consequences, and independent causes with them.

**Fix.** A feeder with both kinds minimizes each alone. The lesser is listed if no bus voltage removes it, or if it remains at the present voltage and both kinds
need that voltage to move in one direction. For the transmission network, the search is repeated without the listed imbalances. Its result is added if its largest
imbalance is new, and had about that size in the first search. If a feeder is at fault too, the repeated search omits the feeders' limits.

| Rejected | Why |
|---|---|
| Only the test at a free voltage | It misses an undervoltage that the bus's own maximum causes |
| Every imbalance of the repeated search | In 2 of 28 PGLib verdicts it listed the remainder of the same cause again |

**Check.** In 52 random pairs of voltage and current limits, the listed kinds were those of two solves with one kind each, except in one conflict between the
two, and one case whose single solve named another cause. Of the 28 PGLib verdicts, two gain causes. `benchmarks.infeasible --buses 300 --feeders 60 --seed 8801`
has every cause and no bystander in all ten scenarios.

With one feeder's defect and one of the transmission network, 12 generated grids keep their causes, and take six to nine more iterations.

**Cost.** A verdict on the transmission network takes about ten more iterations: 37 instead of 25 for a branch. Only three further searches are made.

**A far smaller cause.** A deficit of 0.1 MW beside one of 100 MW was still omitted. The first search ends at a barrier that alone causes 0.3 MW there,
so the sizes of the two searches disagreed. The first one's may now be larger by any factor if its penalty is within the barrier's. A deficit of 0.01 MW is listed.

**Test.** `tests/solver/test_verdicts.py`.

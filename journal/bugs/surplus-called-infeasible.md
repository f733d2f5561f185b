# A feasible reactive surplus was called infeasible

**Found by** a reading of this journal: seeds 178 and 3923 of 5,000 two-bus networks. Networks with two or three such areas failed far more often.

**Cause.** There were three.

- A search starts with zero multipliers, so at a barrier of 1 or 10 its first steps lead to the center of the generators' ranges. A start at the
  mirrored dispatch was thus often lost. Of 15 feasible cases whose first search failed, a search from there solved 5 at a barrier of 10, 12 at 1,
  13 at 0.1, 15 at 0.01, 14 at 0.001 and 15 at 0.0001.
- Mirroring every generator also reverses an area that was right, and only one search mirrored a single area.
- The further searches ran only if losses of 1 pu could remove the penalty, which excluded a surplus of 130 Mvar.

**Fix.** After the earlier searches have failed, and whenever losses would lower a violation of the transmission network, further searches start at 0.01. One mirrors all
generators. The others mirror one area each, until the largest surplus returns to a bus. Only a feasible point counts, so the verdicts' reasons are unchanged.

| Feasible networks | Called infeasible before | After |
|---|---|---|
| 60 with two areas that need opposite flows | At least 7 | 0 |
| 300 unseen ones with two or three random areas | 25 | 0 |

`benchmarks.verdicts --max-buses 600` has the same 117 solutions and 83 verdicts. The two ramp-limited verdicts of `real_day --feeders 200 --seed 8803`
remain. The verdict is still local, and more than four areas are not searched.

**Cost.** A true verdict of a surplus takes two to five more searches, of at most 80 iterations each.

**Test.** `tests/solver/test_reactive_surplus.py`. It also covers the third search alone, and a diagnosis that does not start from the mirrored dispatch.

# Restarts within a solve

**Problem.** [Feeders' shedding](feeder-load-shedding.md) left wrong answers, and shortages set the peak's p99. Several had one cause: a run that changed its problem sent the feeders a new
start, and they began again from the *previous interval's* warm start. A cold solve therefore depended on earlier solves, bounds had to be guessed before the run, and each comparison was a whole run.

**Decision.** A restart continues from the feeders' present iterate. It is then cheap enough to make in the middle of a run, so the bounds come from a nearly solved iterate.
That deletes their proposals within runs, their three corrections, and the cold variant of `without_shedding`. [The rules](solver-rules.md#shortages) have the thresholds.

All figures are iterations of one run each, against 451211c9 with the same feeder code. They are chaotic: equivalent variants differ by about a third in one solve.

## Wrong answers

| Defect | Cause | Change | Outcome |
|---|---|---|---|
| `warm_start = None` differed from a new solver | The above | Restarts continue | Bit-identical |
| Distant congestion deepened an excess, by up to 0.12 pu | Only short buses and their neighbours had bounds | The island gets them, at the voltage that it can certainly have | `stressed_feeders --pockets`: 11 of 90 seeds before, 8 with this alone |
| The same | Windows with fixed taps or priced limits excluded a higher voltage | No window excludes 1 pu | 2 of 90, and 4 with all changes. On the unseen seeds 100100-100199, 8 instead of 24 |
| A feeder shed up to 2 MW to spare another excess | Conflicting windows held the run without shedding until its duals looked infeasible | It crosses windows, and a first emergency excess keeps its discount | Ample grids of seeds 0-199 that shed at a higher cost: 2 before, none now |
| A cold solve shed 3.37 MW, and a warm one 1.54 | A large feeder stopped at the price of its first undervoltage | A new shortage starts with convex undervoltage costs | Both shed 1.54 MW. The unseen pockets shed 178 MW in all instead of 215: 56 less and 15 more |
| A pocket whose only load had an unavoidable undervoltage did not converge | It could not shed before a run had converged | A diverging price sets its bounds | Published |
| A search that the budget ended could lack its warning | The budget counted a rounding as an iteration | It interrupts the loop | |

Two reports are no defects. One more MW of a partly shed feeder's load costs the lost-load price within 0.1%, which a test now shows. The bus's price is that of an injection at the bus, and differs by the
feeder's losses and voltage; making those equal would misprice a generator there. The [two lost edge points](deleting-the-ladder.md#the-order-and-weights-of-the-runs) are infeasible by 10-14 W.

## Iterations

For tuning, eight saved states of the as-found day: 240 feeders on the 10,192-bus network and 200 on the 2,000-bus one, with bus loads raised by 4% to 20%. Each row adds to the one above it, unless indented.

| Variant | New | Continuing | Ended | Sum |
|---|---|---|---|---|
| Before, without the comparison with holding | 52, 40 | 21, 28, 57, 18, 51 | 43 | 310 |
| Restarts continue, and the run without shedding has a weight of 0.001 | 56, 36 | The same | 71 | 338 |
| Blocked steps trigger a shortage, and a continuing one starts at `μ` = 0.1 | 41, 36 | 16, 16, 29, 17, 17 | 56 | 228 |
| → `barrier_ratio` 0.3 above `μ` = 10⁻³ | 41, 32 | 19, 22, 33, 22, 41 | 55 | 265 |
| → Starts at 1 and 0.3 | 35, 36 | 23, 20, 27, 46, 32 | 62 | 281 |
| → Seven directions per step | 35, 31 | 18, 17, 37, 17, 17 | 72 | 244 |
| → An overshoot of 4 in the master, and the former start | 46, 33 | 16, 23, 47, 18, 26 | 77 | 286 |
| → A barrier that may rise | 45, 33 | 37, 117, 35, stopped | | |
| The bus's price always justifies shedding; the run without it starts at 0.003 | 44, 36 | 16, 16, 29, 17, 17 | 50 | 225 |
| → Convex costs in every run until `μ` = 10⁻⁴ | 37, 30 | 18, 19, 49, 28, 71 | Not recorded | |
| Bounds only from the nearly solved iterate | 43, 40 | 14, 18, 31, 18, 17 | 28 | 209 |
| **Convex costs in a new shortage** | 39, 34 | 17, 23, 31, 19, 24 | 28 | 215 |

With the earlier trigger alone, one result had 63,000 violations instead of 2,400. Feeders whose bus was not yet known to be short took the whole discount; they no longer do.

At full scale, seed 4759 with 4% more bus load from 19:45 was used for tuning, and seed 4111 only for the cold solves' two changes:

| Seed 4759 | 19:45, new | 19:50 | 19:55 | 20:00 | 20:05 |
|---|---|---|---|---|---|
| Before | 49 | 43 + 55 | 27 + 47 | 45 | 40 + 42 |
| Now | 37 | 37 | 33 | 22 | 37 |
| Shed MW: before; now | 697; 699 | 110; 109 | 34; 34 | 8.7; 8.1 | 278; 277 |

The second terms were rejected comparisons with holding, which any shedding feeder with a moved device had forced. Its shed load's cost now only enters the bound on that search's gain, and only if its price has halved since the rounding.

| Seed 4111 | 19:10, cold | 19:15-19:50, median | 19:55, new | 20:00 |
|---|---|---|---|---|
| Before | 36 + 77 + 7 | 16 | 74 + 36 | 24 + 22 |
| With a weight of 0.001 in the run without shedding | 57 + 58 | 20.5 | 57 + 52 | 28 + 27 |
| Now | 57 + 23 | Not rerun | Not rerun | Not rerun |

Here the second terms are runs without shedding. The middle intervals have no shortage, and differ only in the state that they inherit. A cold solve at 19:25 takes 50 + 25.
**A shortage of a few MW has not become faster,** as far as this shows.

**The targets stay missed at full scale:** 35 for a new shortage, and 20 for a continuing one. With 100-240 feeders, the continuing medians are 15 and 23.
`ramp_shortage` on RTS-GMLC with 100 feeders became slower: 29 and a median of 15, against 21 and 13. Its last interval takes 22 instead of 46.

| Further route, at full scale | Outcome |
|---|---|
| Convex costs in a new shortage | 84 iterations instead of 37, and 70 from `μ` = 1, but 654 MW shed instead of 699. A real trade-off: that phase needs the search budget, so raising `search_work_limit` turns it on |
| A final barrier of at least 2·10⁻⁸ | 33, 28, 38 against 37, 30, 38 from the same states. A cold solve took 78 against 80, and four ordinary ones 59 in all against 64. Within the noise |
| With it: `barrier_ratio` 0.5 after a step of four directions | 44, 31, 36 |
| With it: five times the barrier after a step shorter than 0.2 | 53, 27, 35 |
| With it: eight directions per step | 42, 29, 31 |
| Bounds in the middle of a run only at the price of lost load | The first run of two cold solves took 86 and 94 instead of 57 and 50 |
| Not tried | Keeping the other feeders' devices fixed in the run without shedding; a weight that rises when a shortage is only local |

A continuing shortage spends 10-15 iterations on short steps while thousands of equally priced loads change bounds, and up to 15 at the final barrier on a few loads at their models' edges.

## Check

PGLib: 198 of 198. The real day and the as-found day on RTS-GMLC, with 100 feeders and seeds 61005 and 61004: 288 of 288 each, not paired. `shortages --seed 61001 --max-buses 600` has the same outcomes and medians.
`stressed_feeders --seeds 61000 61100` has 5 seeds that break a rule instead of 6, and its p90 is 29 iterations instead of 40. All but PGLib precede the changes to the weight and to holding's bound.

## Open

- **A distant shortage still deepened an excess** if some bus of its island is at a voltage limit, as is usual in a large network. That is [mostly fixed](distant-shortages.md). Of the eight unseen pockets, the worst went from within its limit to 3.8% beyond it; we did not check which of them only reach their excess at 1 pu.
- **A concave shed fraction has two minima.** Seeds 61043, 61083 and 61094 leave a small feeder of constant impedance unshed, for 0.03-0.14% more than Ipopt's cost. The fraction can also alternate:
  seed 61076 does not converge, as before, and seed 196 needs `tightened` and sheds 0.26 MW, where it shed none before.
- **Rounding assumes fixed prices.** The feeder that holds its tap still sheds 0.37 MW where a move needs 0.13. Variants gave 0.13 to 0.37 by chance.
- Beside a real shortage, a feeder can shed load to spare a neighbour's excess: seed 183 sheds 3.2 MW instead of 0.5. Without one, seed 1032 sheds 4.6 kW, because its run without shedding has a dearer tap position.
- Seed 170 does not converge without `[shortage]`, as before.
- At a supply voltage above 1 pu, an overload may rise to its value there: by 6% in seed 61078.

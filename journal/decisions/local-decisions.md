# Decisions in the feeders instead of further runs

**Problem.** A warm solve of the as-found day ran all 2,400 feeders again for the sake of a few dozen: to confine loads to a side of their jumps, to
try their band, and to release held limits. On seed 4111 from 18:35 to 19:20, those runs took 11-91 iterations of 28-130.

**Decision.** A feeder makes these decisions after a step, solves again at the round's barrier, and replies as usual. Its sides are part of
its checkpoint, so a rejected step or a standby repeats them exactly. The master's searches remain for the cases in [the last section](#what-stays-global).

## Each change

Every figure is one solve from a state that 7d6e674d's chain had saved, on seed 4111, before feeders could shed their own load. Cells are iterations, and
the total cost's difference from 7d6e674d in $/h. The cost is 1.6 million $/h, and 3.2 million at 19:20.

| Full scale | 18:35 | 18:40 | 18:55 | 19:20 |
|---|---|---|---|---|
| 7d6e674d | 82 | 34 | 63 | 92 |
| Local confinement and band, without the lift | 30, +55 | 19, +82 | | 32, +1,876 |
| The band compared with an equally solved incumbent | 29, +55 | 21, +83 | 21, +399 | 43, +1,890 |
| Plus revised bands | 27, −683 | 18, +141 | 16, −235 | 61, −1,090 |
| Plus trials of the sides | 52, −1,422 | 20, +6 | 16, −235 | 67, −1,700 |
| Plus the early lift, as committed in bde892e0 | 41, −1,049 | 19, −27 | 15, −233 | 34, −626 |

The last variant also solved 18:50, 19:05, 19:10 and 19:15 in 18, 27, 22 and 97 iterations instead of 50, 108, 54 and 130. Of these eight
results, one was dearer, by 7.7·10⁻⁵. The median is 24.5 iterations against 72.5, and the median cost differs by −1.7·10⁻⁴.

- **Revised bands.** A step revised the bands of excesses once, before it was solved. Bands were thus too high for many rounds, by up to 5,000 $/h in one feeder, and
  each fall was a kink for the master. Up to three further revisions in the round also let rounding see the true costs, which is probably why results are cheaper.
- **An equally solved incumbent.** The band's trial takes more steps than the iterate that it is compared with. Most of its apparent gains, such as 380 $/h on EPRI M1, were stale bands.
- **Trials of the sides.** Nearly all of the loss at 19:20 was in three feeders that had confined up to 243 ports early, and whose bus voltage then moved. A feeder with
  expensive bounds now starts again without them, once. A change in every round alternates; one comparison by cost cannot. A side that moves the bus voltage by over 10⁻³ pu is refused, since it
  failed a run at the bus's limit; the table predates that rule.
- **The lift** of loads just below a jump came at a barrier of 2·10⁻⁵, and cost three or four iterations with 600 feeders (22 and 22 against 19 and 18 without it). In the first step
  after rounding it costs none: 17, 11, 10, 20 and 14 iterations against 23, 12, 10, 21 and 19 without it. With hard limits the early lift made the fixture `load_below_its_band` take 198 iterations instead of 64, so it applies only with priced limits.
- **Port limits.** Load ports are never eliminated, so their limits are inserted into the compiled arrays. Compiling a limit for every port that can jump was not built: it would
  slow each step's screening in the largest feeders, and invalidate stored warm starts. `renumber_limits` therefore stays.
- **Release.** The global release ran in three of the chain's solves, for 14-25 iterations each. Two were rejected, and one gained 2·10⁻⁵. A feeder now also releases from the duals of
  its solved level, and the search is deleted.
- **The proximal floor** of a feeder whose controls alternate began at a tenth of the weight that the barrier gives anyway. It took effect in the fourth round, when the steady violation had just
  ended the run. At ten times that weight, the negative offers of `test_many_feeders.py` with carried energy take 15 iterations instead of 45.

## What failed

| Attempt | Outcome |
|---|---|
| Deferring to the master once the bounds cost 5·10⁻⁵ of the total | With 600 feeders, 42 and 80 iterations instead of 22 and 22. The estimate overshoots |
| Deferring at a large multiple of that | In a grid that is large for its feeder, an infeasible side failed the run first. The limit is now the bounds' price per MVA |
| Deferring when the mean multiplier nears divergence | It rose from 1 to 269 times the price scale in one step |
| Trials of the sides for a tenth of that gain, and a second trial of the band | Cheaper, but 38, 26, 36 and 108 iterations in the table above |
| A barrier that rises with the primal residual, or a `level_tolerance` of 200 | At 19:00, neither had finished when the unchanged rules had, in 64 iterations; the second exceeded 130 |
| No late comparison with the standalone solve (`allowance_barrier = 0`) | 87 iterations at 19:00 against 109. That comparison tightens bounds after the devices are fixed, and prices then triple |

## What stays global

| Search | Why |
|---|---|
| `devices_compared` | Only the network knows another bus voltage. With 200 feeders of the real day it ran in 6 of 22 solves, for 11-16 iterations. It now needs a possible gain of 10⁻⁶. At 10⁻⁵, two inputs of `test_documented_costs.py` cost up to that much more than holding |
| `band_compared` | If every excess is at a bus with loads near a jump, a side may decide whether the result is degraded, whatever the costs |
| `loads_confined` | For those grids, and for a feeder whose inner side the bus's limits exclude: `tests/solver/test_load_jumps.py` has both |

With priced limits, a side that the bus's limits exclude by less than about 10⁻³ pu can fail the run before its price shows that. The result is then published by `tightened`, which decides nothing locally.

## On an unseen seed

Seed 4759 at full scale, with `[shortage]` and the feeders' own shedding; one chain for each window, without a paired run.

| Warm solves | Iterations |
|---|---|
| 16:35-17:10 | 24, 13, 12, 14, 17, 15, 13, 13 |
| 19:00-19:35 | 27, 18, 14, 13, 15, 16, 20, 15 |
| A new shortage at 19:40, of 209 MW | 39 |
| Its next four intervals | 72, 53, 39, and 36 plus 69 of a rejected `without_shedding` |

On the real day with 200 feeders (seed 4523, 22 warm solves), the median fell from 16 to 13 iterations and the maximum from 46 to 30. That run still had the early lift.
On a generated grid with 300 feeders (seed 4877), six solves each at its own and at zero offers have the same iterations as at 7d6e674d. At negative offers they take 141 in all instead of 134.

## Open

- **A continuing shortage** misses its 20 iterations. Starting it at a barrier of 0.1, like a new one, took 45 and 35 iterations instead of 72 and 53, but cost 0.9% and 0.03% more.
  Two inputs do not show whether that is the noise of rounding, so it is not adopted. A start at 0.01 took 60 for the first, and cost 1.1% more. It was [adopted later](restarts-within-a-solve.md).
- **A cost weight that follows the prices** within a run was not tried.
- **Other local minima.** One of 880 random small solves with jumps ends warm at 0.917 pu, where 7d6e674d reaches 0.948 pu for an objective 2 $/h higher. Without either the revised bands or the
  early lift it reaches 0.948 pu too. The cause is not traced.

## A bug of this change

Selecting a formulation by its confined ports kept the one of a diagnosis, which has wider ratings where an overload is unavoidable. A later run of the same case then priced
that overload too low. Found by reading, and never released. **Test:** `test_run_after_a_diagnosis_has_the_stated_ratings`.

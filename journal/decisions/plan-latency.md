# The plan's share of the secure day's latency

**Problem.** At 791859b1 the plan took 9-11 s of a warm forecast's 22 s, and its screenings about 2 s more. At the evening peak, three plans in a row
were late. The machine lost up to 40% of its time to its host during this work, so the figures are counts: **iterations / factorizations / triangular solves**.
Each is one replay of a stored horizon of `case10192_epigrids` with N-1 rows and five intervals. The horizons have 2,400 feeders at 16:35 and 16:40, 200 in the
afternoon with a trip at 17:00, and those of an evening and a night on another such grid. Two sets shed about 1 GW at 18:45: 200 feeders with `--load-floor 0.3`, and the 2,400 with scaled totals.

With the Krylov start of 8e1d702f, faster kernels and the narrower trigger of the searches, the full-scale plan of 16:40 fell from 22.0, 21.8 and 25.6 CPU seconds
on one thread to 6.6, 7.0 and 6.1, in alternating runs without the screenings. The latency on 32 cores was not measured here.

## The screening follows the publication

A large warm plan was screened after its run, but only for the next plan's rows. That screening now runs after publication (e6239573), so the rows are the same.

| Question | Chosen | Rejected |
|---|---|---|
| A forecast arrives before it ends | The forecast waits, after reducing its feeders. The grid's health has `is_settled` false until then | Going on with the old rows. Results would depend on a clock, and under load the rows would never change |
| Its work class | That of its forecast, as before | Background work, which pauses for the very forecast that waits for it |
| It fails, or the leader is lost | The stored warm start has the plan's own rows, which are one case older | A second write of the warm state |
| Its case was not the last one published | It names the warm start that it replaces, and is otherwise ignored | |

## The run

Only a secured plan above 500 buses has these options, in its warm and cold runs. Its N-1 rows tolerate a gap of 3%, and its loads have errors of 2%.
Small plans, plans without `[security]` and crossings are unchanged. [A homotopy](plan-homotopy.md) has since replaced the warm run and the passes.

| One change, on one horizon of 200 feeders | Counts |
|---|---|
| None | 19 / 41 / 446 |
| One direction per step; two | 20 / 20 / 272; 17 / 31 / 357 |
| `overshoot` 3 | 19 / 32 / 355 |
| No rejected steps | 17 / 40 / 430 |
| A warm barrier of 1e-3 instead of 0.03; of 1e-4 | 26 / 43 / 573; 24 / 66 / 1,123 |
| A Krylov tolerance five to ten times larger | 24 / 54 / 533 |

A step is shortened by a few dozen of 240,000 inequalities, mostly bounds and voltage windows. A further direction removes those and meets the next ones.

| Successive changes, at full scale at 16:35 | Counts |
|---|---|
| None | 18 / 44 / 816 |
| One direction, and an end at a barrier of 2e-6 and an imbalance of 0.01 pu | 19 / 19 / 378 |
| A warm barrier of 0.01 instead of 0.001; `overshoot` 3 instead; both | 15 / 15 / 232; 17 / 17 / 331; 13 / 13 / 182 |

| Sums over seven horizons, with `overshoot` 2, a warm barrier of at least 0.03 and accepted errors up to 1 pu | Counts |
|---|---|
| One direction | 137 / 140 / 1,885 |
| **A second one only for a step shorter than 0.1** (6cef0c5e) | 118 / 133 / 1,803 |
| Up to three, below 0.2 | 121 / 150 / 1,951 |

Three cold runs fell from 85 / 196 / 1,405 to 64 / 75 / 743. With `overshoot` 10, one run's objective rose 140-fold before it recovered.
A proximal weight of 100 times the barrier's root took 113 iterations instead of 73 on two horizons.

**Two wrong guesses.** A smaller warm barrier seemed to keep more of the last solution, but it costs iterations. And a larger Krylov tolerance saved
solves with 200 feeders, but took one full-scale run from 14 iterations to 64. After 8e1d702f, that run needed a *smaller* one: 20 iterations at up to 1e-2 pu, and 15 at 3e-3.

## A shortage

Below a barrier of 1e-4, the objective changed by 0.1%, but the steps followed almost flat directions. Each needed up to ten factorizations for its inertia, or 70 solves.

| Change | Before | After |
|---|---|---|
| A Krylov tolerance of at least 1e-3 pu (c086af3c), with dual tolerances ten times larger; one warm run | 569 solves | 419 |
| From iteration 15 on, the final barrier grows by half per iteration, up to 1e-4; one cold run | 55 / 102 / 843 | 31 / 63 / 486 |
| `inertia_margin` 2; two warm runs | 60 / 179 / 784 | 42 / 108 / 621 |
| A proximal weight of 0.004 times the median price; seven runs, of which five have a shortage (f01c15cf) | 148 / 303 / 2,199 | 142 / 200 / 1,583 |

The growing barrier raised the objectives of two runs after a trip by 2e-4 and 3e-4. A final barrier in proportion to the objective was dropped: it also
moved an ordinary plan's binding outputs by 50-80 MW in all, instead of about 10.

At the peak, a cold case's calibrating solve took 23 s, which left the plan no time. Its search budget is now a quarter, so at full scale it makes no search.
A cold plan makes one N-1 pass instead of two (e1ba9b54). Neither was measured at full scale.

## Quality

| Check, on unseen seeds | Result |
|---|---|
| `plan_regret --seed 94412`, with these options forced on its small grid | 2.3e-9, 4.4e-8 and 4.2e-12 at 05:30, 07:00 and 21:00. At 18:00, Ipopt solved neither the dispatch with a plan nor that without |
| `real_day --secure --local --case rts_gmlc --feeders 20 --seed 94413 --look-ahead 240 --hours 15-19` at f01c15cf: the earlier options; these | 48 of 48 with their plans in both. 1.428M $ with penalties in both. 1,043 iterations of the plans and a failed warm run; 728 and none |

## Routes left

- Solving the shifted horizon between forecasts was not built. Each forecast has new errors in its far intervals, of about the size of five minutes' trend.
- The first iterations could overlap `reduce`, with the last case's totals, for at most 1 s.
- A crossing of a large secured plan still makes two passes before the binding solve, with the earlier options.
- Four hours were run only cold at full scale, with scaled totals: 31 / 44 / 465 on eight intervals.

# Rounding taps and capacitors

Whole positions must be published within twice the latency of a solve with fixed devices. Branch and bound over thousands
of devices cannot do that, so each feeder chooses its own positions once, at a barrier of 1e-4, and the same solve
continues. All figures are single runs on a busy machine.

## The first version, 234be93

It fixed the devices from the source outward, and tried the farther position only in doubt. It matched enumeration on five
small cases, and took 1.5 to 1.8 times the continuous latency at the median. Rounding at a barrier of 1e-3, 5e-4 or 2e-4
made three regulators alternate under a constant forecast. Its faults:

- Its trial solves stopped at the barrier level's tolerance, a violation of 0.03 pu, and nothing checked the outcome.
  13 of 420 generated forecasts were lost.
- It never compared its choice with holding, and 8 to 18 of 106 devices moved in every interval of a constant forecast.
- After one failed run it froze every device in the grid, also where the present taps were infeasible.

## Trials, 5aa1dbb

Trials now converge to 1e-6, with penalties steep enough that one merit orders feasible and infeasible positions. Softness
of 1e-11, 1e-12 and 1e-13 gave the same positions within 1 $/h on six evening intervals of the real day; 2.6%, 4.0% and
4.9% of the trials did not converge. A feeder took 8 to 23 factorizations per interval before the search over single steps worked.

| Finding | Response |
|---|---|
| A capacitor rounded last had no feasible position, because the taps had been fitted to its fraction | Round again with that device first |
| With a relaxed cost of `n²` operations, feeders and their bus's voltage crept together by one step per interval: 24, 24, 22, 16, 16, 10, 7, 3 and 2 steps under a constant forecast | `n² / 8`: 45, 8 and then 0 steps, with a result 3 $/h of 33,690 higher |
| The gradient was read from a column that the pivot overwrites, so no single step ever looked promising. Only the enumeration test showed it | A column of its own |

## Isolated positions, 3de58aa

A chain of three regulator banks on a fixed bus voltage, with 12 seeds and five lower limits from 0.945 to 0.965 pu, has 48
cases whose relaxation is feasible. Six were lost, although a mixed-integer program on an independent power flow found
positions with margins of 0.00007 to 0.0022 pu.

| Change | Lost, of 48 |
|---|---|
| Single steps; after a failure, a search with limits narrowed by 0.003 pu | 6 |
| A mixed-integer repair of infeasible trials | 6: trials with violations near 1e-5 counted as feasible |
| Trials that wait for their duals, and the repair for margin after a failure | 1 |
| Stopping at the first feasible repair, by beam search | 0 |

`scipy.optimize.milp` was dropped: it hung for good in a process forked after its parent had called it. The beam search is
not exact. On 24 further seeds it lost 2 of 101 cases: one has no whole positions, and the exact program had solved the
other. Such a case ends as `did not converge`, without naming the feeder.

## Moves that cost more than holding

A substation's tap and its bus's voltage are substitutes. The relaxed cost of a move is below its real cost, so the relaxed solution
moves both, and at the new voltage the trial of holding is infeasible. One feeder took three tap steps for 3,219.00 $/h, where
enumeration finds 3,215.10. No feeder can see that by itself, so the master now saves the converged solution, solves with all devices held,
searches again from there, and keeps the cheapest.

| Random grids of 1 to 3 feeders, 96 per row | Costlier than holding: before | After | Mean iterations: before | After |
|---|---|---|---|---|
| Development seeds; held run from a barrier of 3e-3 | 10 of 81 | 1 | 19.2 | 26.7 |
| The same from `rounded_barrier`, 3e-4 | 10 of 81 | 0 | 19.2 | 26.6 |
| Unseen seeds, final design | 28 of 86 | 0 | 17.4 | 25.7 |

The first design searched again only if holding had won. It left the example at 3,219.00: holding costs 3,221.97, and one capacitor step from there gives 3,215.10.

On 40 afternoon intervals of the real day, holding won 5 of 38 comparisons with 24 feeders and 1 of 40 with 200, each time by
at most 2e-6 of the cost, and a comparison took 5 to 22 iterations. That would miss the iteration targets, so
`holding_feeder_limit` is 32.

## Tangent planes, 862912d, c6353a7 and 6dd7fda

Rounding was 40% of the real day's feeder time, and one IEEE 8500 feeder took up to 570 factorizations. Its log showed 14 trials
to fix 21 devices in turn, and then 24 that undid those moves one step at a time, because the relaxed cost underprices them.

Every trial has a value and a gradient, and so has the relaxed solution. The search now minimizes the highest of these planes
plus the true cost of the steps (outer approximation), with the repair's beam search, compiled. Fixing in order, reordering and
the search over single steps are gone.

The table replays 1,710 recorded roundings of the 200-feeder real day and 975 of the 100-feeder as-found day, 15 intervals each.
Each row adds to the one above. The loss is the net rise of all merits in $/h, against a cost of 350,000 and 180,000 per interval.

| Change | Factorizations: real | As found | Loss: real | As found |
|---|---|---|---|---|
| Before | 40.0 | 40.9 | 0 | 0 |
| Hold, then the model's minima; abandon a trial after two iterates above the best merit | 10.8 | 16.7 | 48 | 32 |
| The nearest positions first, so that holding has a cutoff | 10.7 | 14.0 | 26 | 18 |
| A feasible trial stops once its cost has settled | 9.5 | 12.0 | 27 | 20 |
| A budget of 50 factorizations, and a smaller least gain | 9.8 | 12.4 | 26 | 19 |
| Abandon only beyond 5% of the stationarity error | 11.5 | 14.4 | 8 | 13 |
| Skip tried positions instead of stopping at one (other recordings) | +1.3 | +0.6 | -13 | -4 |

No gain came from a box around the relaxed positions, an allowance for concavity, a trial barrier of 1e-2 or 3e-4, a trust
region in trials, the exact dual function as the plane's value, or lowering a plane by its stationarity error.

| Chains of warm forecasts, 2,400 feeders, single runs | Real day, 11 intervals | As found, 5 intervals |
|---|---|---|
| Factorizations in rounding, per feeder | 15.0 to 6.4 | 24.6 to 10.1 |
| The most of one feeder, mean over intervals | 284 to 87 | 868 to 195 |
| The slowest feeder in ms, mean and largest | 243 and 335 to 31 and 49 | 579 and 802 to 103 and 280, with the [compiled loop](control-loop.md) |
| Cost with operations and excesses, $/h | 824,563 to 824,570 | 1,407,031 to 1,406,992 |

The second version of each pair also had other changes to the master. Over 58 intervals with 200 feeders, the cost was 381,889
before and 381,894 after. The regulator chains lost the same 2 of 96 cases, and needed a second run in 5 instead of 9.

| Finding | Response |
|---|---|
| The relaxed gradient was read from scratch memory that other feeders had overwritten. Costs looked fine; only the replay test showed it | It is part of the state |
| One tap alternated under a repeated forecast. Holding had "converged" with its voltage displaced by 0.0002 pu, whose penalty is 30 steps | The voltage's next step must be small too |
| The 280 ms were a repair, started because an unconverged trial had a lower merit than a feasible one | A feasible trial wins; the beam selects before it sorts, 14 to 5 ms. That interval's slowest feeder then took 175 ms |

## When to compare with holding, 862912d

The limit of 32 feeders was a size rule. Three replacements were built.

| Option | Result |
|---|---|
| A relaxed cost of `sqrt(n² + 0.04)` operations, which prices a move correctly | Rounding fell from 28 to 11 factorizations, at equal iterations. But the 58 intervals cost 16 $/h more (5 at 0.6 of that price), probably because a step is paid once and saves for hours, so that underpricing acts as foresight. It also cannot prevent rounding 0.1 steps up to 1 |
| Each feeder that moves solves holding with its voltage free, and the grid compares if the sum of the losses exceeds 1e-4 of the feeders' energy cost | A true bound if the problem is convex, but loose: at 2,400 feeders it reached 59 $/h (7e-5 of the cost) with 560 moves. At 45 $/h it started a comparison of 19 iterations that holding lost |
| **The same, but the largest single loss must exceed that too** | Chosen. 0 of 114 unseen one-feeder grids cost more than holding, against 112 without a comparison. It ran in 3 of 32 intervals with 100 feeders as found, and in none at 2,400 |

The free voltage needs a small penalty. With 1,000 per MVA instead of 10, 51 of 57 grids wrongly skipped the comparison.
So a large grid still has no proof that its moves beat holding; it has the summed bound.

## Thirteen options instead of 25, 10f8560

The replay has 912 recorded roundings of the real day (8 intervals) and 1,690 of the as-found day (19), with 100 or 200 feeders and many cold
starts. The loss is the net rise of all merits in $/h, over all those intervals, as judged by a far more accurate trial; about 10 is noise as found.
Each row is one change.

| Change | Factorizations: real; as found | Loss: real; as found | Kept |
|---|---|---|---|
| None | 11.0; 23.0 | | |
| Trials at the rounding barrier, 3e-4, instead of 1e-3 | 10.8; 21.8 | 4; −12 | No; see below |
| One tolerance for a settled cost, an unsettled one and the voltage step | 10.8; 22.3 | 0; −1 | Yes |
| That tolerance for feasibility too | 11.1; 23.0 | 0; 0 | Yes |
| Convergence only by a settled cost, not by a small decrease of the slacks | 11.0; 23.1 | 0; 0 | Yes |
| A settled cost is not relative to the operation cost | 11.1; 23.0 | 0; 0 | Yes |
| Abandonment ignores the stationarity error | 10.3; 20.9 | −1; 1 | Yes |
| No growing proximal weight in a long trial | 11.1; 23.1 | 0; −16 | Yes |
| One beam width of 300, instead of 30 and 1,000; no limit on a repair's rounds | 11.0; 23.2 | 0; −2 | Yes |
| All of these, with one repair pass | 10.1; 19.6 | −1; −7 | The passes share the search's budget instead |
| Nearly that, and abandonment after one iterate | 9.8; 18.5 | 0; 78 | No |
| The limits' penalty for the voltage too | 11.9; 23.6 | 0; 12 | No |

Of about 483 solvable regulator chains, 10 needed a second run before and 10 to 15 after, and no further one was lost. In six of seven traced, a trial
within 6e-6 pu of feasible was chosen for a feeder without DERs at a fixed bus voltage.

The replay missed an interaction. In `benchmarks.discrete intervals --seed 7773 --grids 1`, seven feeders of one bus leave it almost no common voltage. With
all changes, three of 200 intervals took 203-252 iterations and two held devices; with the old rules, the most was 125-139 and none was held. No single change did that.
With the trials' own barrier restored, the most was 61 and 76 in two runs.

## Holding first, from the last solution, 7ae8260

On EPRI J1, the relaxation moves several taps in most intervals, and holding then wins. The search tried the nearest positions, and then
took up to 19 Newton steps from the relaxed solution back to the present ones. It now tries holding first, from the warm start, and the nearest
positions only if the relaxed tangent plane allows a gain. The beam search drops choices above the best merit.

These are replays of recorded roundings on a loaded machine, one run each.

| Day, feeders | Factorizations | Of J1 | CPU, s | Infeasible choices |
|---|---|---|---|---|
| As found, 100 | 35,314 → 25,652 | 3,830 → 1,156 | 9.3 → 6.3 | 19 → 19 |
| As found, 200 | 28,010 → 22,524 | 4,369 → 2,610 | 7.1 → 4.6 | 16 → 9 |

The choices change in both directions. Judged by repeated trials from the relaxed solution, 57 are cheaper and 20 dearer on the first day, and about
two in three are cheaper on the second. Its five largest losses are cases in which the old search found no feasible trial and the new one finds holding
feasible. The next is 76 operation costs, on IEEE 123.

| Variant, on part of the first day | Factorizations | Kept |
|---|---|---|
| Before | 22,386 | |
| Holding first | 18,354 | |
| Also from the warm start | 15,247 | Yes. It is repeated from the relaxed solution if infeasible, without which one choice lost 230 operation costs |
| Also abandoning the trial of the nearest positions | 14,271 | No: little CPU time saved |

`real_day --as-found --feeders 2400 --seed 9411 --hours 13.5-14.75` on 32 idle cores, three alternating runs. The baseline also lacks 7bfdc80.

| | Before | After |
|---|---|---|
| Warm latency, p50, s | 4.22, 3.98, 3.42 | 3.64, 3.58, 3.13 |
| Warm latency, maximum, s | 7.12, 6.79, 6.14 | 7.87, 7.73, 6.82 |
| Core-seconds per interval, p50 | 105, 98, 96 | 93, 92, 83 |
| Warm iterations: p50; maximum | 17; 27 | 17; 36 |
| Tap steps | 3,909 | 3,141 |
| Sum of the objectives, without secondary costs | 9,193,727 | 9,193,976 |
| Selected inversion on eight threads, 10,192 buses, ms | 4.5, 4.3, 4.0 | 4.0, 4.7, 4.2 |
| The same, 78,484 buses | 23.0, 27.4, 22.7 | 21.3, 22.6, 21.6 |

7bfdc80 inverts only the rows that feeders' buses depend on, but those hold 95% of the block products. The third that it saved at
78,484 buses on a loaded machine did not recur here. The inversion costs twice a factorization; its separator is serial.

A placement simulated from each feeder's CPU time per round gives the slowest of 32 workers 1.3 times the mean, and the slowest of 128 twice the mean.
Balancing each past round separately, or knowing the solve's costs in advance, gives 1.21 to 1.25 and 1.8 to 1.9, so the cost model stays.

## One barrier for the relaxed plane, 315aff90

With N-1 rows, rounding took twice as long, and the cause was unknown. A log of the trials showed it. The relaxed solution has a barrier of 3e-4, and the
trials 1e-3, so their costs differ by the barrier terms. At N-1's cost scale, a tenth of the usual one, that offset was about +10 operation costs on IEEE 123, and −3 to −50 on
the large feeders. A plane that is too low excludes nothing, so the search spent its budget. One that is too high ended the search before its first trial.
The relaxed cost now has the trials' barrier, to first order, which needs no factorization.

The table replays 392 roundings of 150 as-found feeders, and 360 of 75 feeders with N-1 rows and reserves, both of seed 5311 from 16:35. The work is the factorizations
times the cluster count plus 250, in thousands. The loss is the net rise in $/h of the changed choices, judged by a trial at a barrier of 3e-5.

| Variant | Factorizations: as found; N-1 | Work | Loss | Kept |
|---|---|---|---|---|
| Before | 24.7; 48.9 | 21.0; 35.9 | | |
| Trials at a barrier of 3e-4 | 17.9; 37.9 | 15.6; 34.6 | −1; −428 | No: it failed earlier on seven feeders of one bus |
| The converted relaxed cost | 16.7; 28.2 | 13.8; 29.9 | −1; −460 | Yes |
| Holding stops 300 smallest gains above the relaxed merit, and is finished only if the nearest positions fail too | 22.5; 45.8 | 19.2; 32.4 | 0; 2 | Yes. An infeasible trial took 21 steps, and often twice |
| That cutoff for the nearest positions too | 22.1; 44.3 | 19.1; 31.4 | 0; −208 | No: one feasible choice was lost |
| Both kept changes | 14.5; 25.1 | 12.1; 26.5 | −1; −460 | |

On 690 roundings of the real day, where few devices move, the factorizations fell only from 6.2 to 5.8. Compiling the planes changed no choice, and took a rounding from 7.6 to 6.3 ms, in one noisy run.

Unseen seeds, 100 feeders. Both versions solved each warm forecast from the same state, which the new one had produced. They also differ in START's
[idle power flow](../measurements/feeder-profile.md#a-second-pass). Costs include penalties and secondary costs.

| Day | Pairs | Mean iterations | Factorizations per feeder | Change of cost, $/h, of 200,000 to 640,000 |
|---|---|---|---|---|
| Real, seed 94412 | 33 | 13.3 → 13.5 | 25.6 → 25.3 | −0.8 to +0.6 |
| As found, seed 94411 | 40 | 15.6 → 15.3 | 42.0 → 36.6 | Median 0; 36 within 9; the others +16, +43, +64 and **+1,395** |

In the two dearest pairs, an EPRI J1 took positions that had the better merit, and the run then ended at a dearer local minimum. From the old version's own states, the old
version also ended at the dearest of them. Those 18 pairs differ by −32 to +52. Separate chains of both versions over 26 intervals differ by −2.6% to +0.05%, mostly from their cold starts.
**The costs are therefore equal in the median, and not in each interval.**

## Open

The trial that bounds the gain of holding is only an estimate once it is abandoned. Starting it from the trial of holding changed 6 of 38 gains, by −4 to +3 $/h, at 2% more factorizations, and was not kept.
EPRI J1 takes up to 145 ms, in trials of 10 to 28 factorizations.

A repeated forecast takes 12 iterations with devices against 8 without, because the solve returns to a barrier of 3e-3
after the search even if every device is held. The [cost of a step](secondary-costs.md) has its own entry.

# Deleting the ladder of stages

**Problem.** A solve had 14 stages and eight searches that `solve_path` omitted. One class of 400 lines held their state, with a message as a flag.
Three runs differed only in their cost weight, and three diagnoses only in one option each. A full-scale verdict took 120 to 141 iterations before its test of the ramp limits.

**Decision.** [Eight starts and one diagnosis](../../docs/design/algorithm.md#the-stages-of-a-solve), with one record that every iterate of a case shares.

| Before | Now |
|---|---|
| `tightened`, cold; `feasible_start` | `tightened`, from the feasible point if there is one |
| `rescaled`, at two places in the order; `relaxed`, with shifted constraints | The first failure's prices choose the cost weight, and `reweighted` tries the other one. No constraint is shifted |
| The strict, the standard-base and the backtracking diagnosis | `second_diagnosis` |
| A search at the peaks of capability curves, and up to 65 solves of their parts | Up to 17 solves |
| Stage `loads_confined`, and outcome `negative_prices` | Entries of the searches that follow a run |

## The order and weights of the runs

The inputs are 21 PGLib networks of up to 800 buses at ten load scales, which no variant below loses, and 377 points at the edge of feasibility. For
those, the former solver bisected the largest and the smallest load, and each point lies 0 or 10⁻⁸ to 10⁻³ to either side. It published 202.

| After the diagnosis of a cold run | Lost of 202 | Iterations of the published, p50/p90 | Of the verdicts, p90/maximum |
|---|---|---|---|
| The former stages | | 49/233 | 582/964 |
| Cold tightened and feasible start, both at 0.001 after a price above 10⁴ | 17 | 42/211 | 498/842 |
| The same, only if that price is positive | 13 | 46/213 | 498/842 |
| Cold tightened, then feasible start at a tenth; at a hundredth | 4; 4 | 48/219 | 452/882; 484/867 |
| Feasible start, then cold tightened at a hundredth | 7 | 40/102 | 468/802 |
| **Feasible start, then cold at a hundredth** | 2 | 40/110 | 427/675 |
| The same, with no tightening at all | 4 | 38/99 | 385/667 |

The two lost points are of `case3_lmbd`, within 10⁻⁸ of the former limit. Their verdict is a deficit of 13 W, and Ipopt reaches only its acceptable level.
A later bisection put the largest published load scale at 1.33899173 for 7f6e97a7, and at 1.33899169 now. Those are deficits of 13.6 W and of 10.0 W, which is the solver's tolerance, so both points are infeasible.
Two others cost 0.3% and 0.5% more; both are within 10⁻⁸ of the limit too, where the former results of neighbouring points differ by 0.2%.

We first shipped the row with four losses, guessing that all were infeasible by a rounding error. Ipopt solved one of `case200_activ`, which is now a fixture.
That version also kept the smallest weight in every run after excess prices. A full-scale case that had needed the ordinary weight then ran for over four minutes, until we stopped it.

`python -m benchmarks.ablation stages` omits each stage on the fixtures. No fixture needs `devices_held` or `devices_released`. They stay, because the known issues
record a large grid that holds all devices after a cold start; that input was not rerun. A second diagnosis that always rejects steps lost one verdict of 173, so it does that only without a feasible
point. It still gives the [20 verdicts of the NEV feeder](../bugs/displaced-neutral-without-verdict.md).

Deleting the cold tightened run lost a feeder with a wye load on a floating neutral, which the inputs above lack. Its runs stall at a bus voltage of 1.042 pu,
also from the feasible point and at the other weight. Shorter steps from a cold start reach 1.050 pu in 13 iterations. `tightened_cold` restores that run after
the others, and only if a feeder failed, so the case takes 357 iterations instead of the former 110. The stall itself is not traced.
**Test:** `test_wye_load_on_a_floating_neutral_replays_when_the_result_raises_it_into_its_band`.

## Capability curves

1,500 random networks had one to four jagged curves. 1,477 are published and 23 infeasible, with or without the search at the peaks, which made a verdict take 74 iterations
instead of 52. Without any solve of their parts, 47 would be lost, so that search stays. It needed at most 10 solves, and 14 in [an earlier check](../bugs/reflex-corner-false-verdict.md).

## Verdicts do not come from the shedding variables

The plan was to run with an internal shedding price, and to read the verdict from the shed load. The as-found day with 200 feeders, seed 3307, at 18:35 with 20% more bus load:

| Route | Iterations | Amount |
|---|---|---|
| Shedding at 10⁴; at 10⁶ $/MWh | 21; 45 | 3,422; 3,405 MW |
| The first run until it fails, and the diagnosis | 14 + 19 | With a certificate |

Shedding at a finite price proves nothing, because the master does not know what its feeders could relieve at a higher one. It also has no variable for a surplus, a circulating flow
or a reactive deficit. The diagnosis is already the elastic problem, and its iterations were not the cost. These were, at full scale (2,400 feeders, the same seed and time):

| Bus loads | Before: run, diagnosis, band, amounts and further causes | Now: run, diagnosis; test of the ramps | The same, at 123c0fe6 |
|---|---|---|---|
| +15%, short even without ramp limits | | 17, 22: 39; 13 | 36; 25 |
| +10%, the same | 19, 22, 0, 79: 120 | 19, 25: 44; 17 | 43; 27 |
| +8%, the same | | 15, twice 24: 63; 21 | 44; 30 |
| +6%, short because of them | 24, 24, 47, 46: 141 | 26, 24: 50; 57 | 58; 32 |
| +3%, feasible at the prices of excesses | 240 in all | | 150 in all |

The former test of the ramps was not counted. Each figure is one run, and both right columns include the feeders' local decisions. Between them, that test began to end at its first
accurate certificate. The median is 47 iterations to the verdict, and 73 with that test, which **misses** the target of 50. With 200 feeders, four deficits take 36 to 63 in all, with a median of 43.

- `loads_in_band` followed a verdict whenever a feeder's violation was above 10⁻⁷, which is noise. It now needs 10⁻⁶, and feeders that could remove the certificate.
- Where hundreds of buses share a deficit, every omitted row is below a thousandth of it, so no search for further causes follows.
- **The test of the ramps remains slow if it ends feasible.** Such a search spends 30 iterations on the controls' drift toward the centers of their ranges. An earlier proximal term, once the
  penalty is below a tenth of the gap, cut it from 54 to 35 iterations, but omitted [a marginal feeder](../bugs/marginal-feeder-omitted.md) from a verdict. Starting it at `μ` = 10⁻³ failed. Skipping the test
  where the ramps' ranges cannot cover the deficit was not tried: they exceed it at +10% too.

## Amounts

A verdict omits the buses below a tenth of the largest imbalance, and left up to a tenth of a shortage in the limits' excesses. The listed rows are now scaled to cover the whole penalty,
and a shortage's search continues until its errors are below 10⁻³. For 39 overloaded PGLib networks, we removed a multiple of the listed imbalances:

| The multiple that makes it feasible is at most | 1.001 | 1.01 | 1.1 | 1.5 | Median iterations |
|---|---|---|---|---|---|
| Before | 10 | 18 | 28 | 35 | 31 |
| Now | 18 | 24 | 30 | 34 | 32 |

The same accuracy for a surplus raised the median of all 86 gross verdicts from 50 to 66 iterations, so it is omitted there.
**Open:** the scaling is of first order, so gross deficits in several areas are still understated, and fractional taps understate by up to a step. Both have expected failures.

## A ramp shortage in closed loop

`benchmarks.ramp_shortage` on `rts_gmlc` with 100 as-found feeders, seed 3309, trips 993 MW at a tenth of the day's ramps. Shedding falls from 838 MW to none in the eleventh
interval, and no unit leaves any of its ramp unused until then.

## Check

At 123c0fe6 or later, on seeds 3300 to 3309, paired with 7d6e674d unless noted:

| Benchmark | Outcome |
|---|---|
| `pglib` | 198 of 198 |
| `verdicts --max-buses 1400`; `shortages --max-buses 1400` | The same counts of outcomes; the same iterations |
| `convergence pglib --max-buses 2000`; `convergence generated`, 60 feeders | 90 of 90, in at most 134 cold iterations instead of 337; 36 of 36 |
| `infeasible`, 60 feeders | Every cause and no bystander. Its limit on time fails before and after, on a loaded machine |
| The real day, 100 feeders; the as-found day on `rts_gmlc`, not paired | 288 of 288; 288 of 288 |

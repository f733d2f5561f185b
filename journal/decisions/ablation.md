# The third ablation

## Problem

`SolverOptions` had 170 fields, and 23 mechanisms altered a step. The [first](globalization.md#each-safeguard-switched-off) and
[second](fewer-rounds.md#safeguards-switched-off) ablations ran each variant once, on about 150 solves. Iteration counts are chaotic, so
they could not see an effect below a tenth, and every constant of unknown worth stayed.

## Method

`benchmarks.ablation` (171f923) solves *chains*: one cold solve and up to eight warm ones. A solve that exceeds 150 iterations fails and
counts as 150; at full scale the limit was 200.

| Workload | Chains of one seed |
|---|---|
| PGLib | Nine networks of 300-3,022 buses, under changing, zero, negative and capped offers |
| Generated | 120 feeders under their own, zero, negative and changing offers |
| Flat | Generated and real feeders without secondary costs, at zero prices |
| Real | The real day at 200 feeders on two networks: night, morning, noon and evening |
| Found | The as-found day at 100 and 200 feeders (300 in the first sweep): the line outage, the generator trip and the peak |
| Infeasible | 30 small feeders with one of five defects |

In a *sweep*, each run gets a random subset of the variants, and least squares on the logarithm of its mean iterations, with one
intercept per chain, separates their effects. Every run thus informs about every variant, and harmless changes are tested together.
The first two sweeps used seeds 610-619, and the third 1205-1209.

| Sweep | Code | Variants; probability of each | Runs; with feeders | Standard error with feeders; on PGLib |
|---|---|---|---|---|
| 1 | 9294ff6 | 71; 0.1 | 6,117; 1,922 | 2.3%; 0.8% |
| 2 | e49fa79 | 44; 0.55 | 4,610; 1,485 | 1.6%; 0.4% |
| 3 | 91eebd3 | 23; 0.4, or 0.04 if known to be harmful | 3,781; 1,108 | 1.7%; 0.5%, or about 4%; 1% |

The error of a single workload is two to three times larger. With this many variants, some reach two standard errors by chance.

## One set of rules for all grids

d370934 gave grids with priced limits three rules of their own. If they suited every grid, the barrier's rise, the switch at extreme prices
and the second start could go. They do not. Figures are changes of the mean iterations.

| On every grid | Outcome |
|---|---|
| Costs divided by 10 | Real +17%, Generated +30%, Flat +78%; 2.3 percentage points more chains fail |
| No barrier floor from `Δs·Δz` | PGLib +7%, Flat +33%; 1.9 points more fail |
| 15, 10 or 8 local steps | −1%, +4% and +2% overall. Real has +4%, +9% and −2%, and the slowest feeder sets a round's duration, so 5 and 15 stayed |
| A `limit_weight` of 0.003, 0.01 or 0.03 | −1%; −5% in the first sweep but +1% in the second; 0% |
| A `voltage_inverse_penalty` of 2·10⁻⁵ | Found +20% |

## What 8c26476 deleted

Figures are for all chains with feeders, in the first and the second sweep. A dash was not run. In three rows, a sweep had a slightly different
value from the chosen one.

| Change | Fields | Effect, % |
|---|---|---|
| No clipping of a feeder's balance multipliers | 1 | −1.0; −1.9 |
| No repeated reply after a negligible step. CPU time: +1.4 ± 0.9% | 2 | -; +1.1 |
| One decay, 3, for the final proximal term, a feeder's weight and a kink's curvature | 2 | −3.8; −1.9 |
| The same decay for a feeder's proximal floor | 1 | −1.8; +2.3 |
| One growth, 10, and one cap for those weights and the feeders' inertia correction | 3 | −3.8; −0.4 |
| One radius, 0.6, for a control's step, its weight and its overshoot | 2 | -; −3.1 |
| One neighbourhood, `40μ`, for centering, restoration, the mismatch and `Δs·Δz` | 3 | -; −0.5 |
| One monitored distance, 0.002 pu, for retained and eliminated nodes | 1 | −0.8; −0.5 |
| The same for currents | 1 | −4.5; +0.1 |
| No allowance for the DERs' range in a current's distance | 1 | −3.4; −0.9 |
| That distance as a new limit's least slack, and as the cold power flow's tolerance | 3 | −3.4; −0.6 |
| One ratio that marks an active control or limit | 1 | −1.8; −1.0 |
| A solved level needs no least step length | 1 | −3.1; +0.2 |
| One level tolerance for stationarity and violations. The figures include the balances too, which cost Real 8%, so those keep `3μ` | 1 | −0.5; +3.7 |
| No crossing of a limit in proportion to its slack | 1 | 0.0; +0.6 |
| No exemption of small changes of priced limits | 1 | −1.8; +0.8 |
| No compliance of an excess response | 1 | −0.9; −1.5 |
| A window's allowance does not depend on the controls' size, and a window has no largest width | 2 | −0.6; +0.3 |
| The late barrier is the rounding barrier | 1 | +0.6; −1.9 |
| A run is late after as many iterations as make a stall | 1 | −2.6; +1.5 |
| The progress ratio also applies to the objective's gap | 1 | +2.9; −1.0 |
| It also defines a final barrier, and the relative gap a settled objective | 2 | +0.6; +1.0 |
| A corrector is dropped if it shortens the step at all | 1 | −3.3; +0.3 |
| No extra growth of the balances' relaxation | 1 | −0.7; +1.3 |
| No cap on a blocking dual's growth | 1 | +1.6; +0.2 |
| A change of offers counts relative to the reference price | 1 | -; +0.5 |
| Flow limits start like all others | 1 | −1.1; −1.8 |
| Tested only together: `√μ` replaces the voltage radius's exemption; one admitted length for voltages and slacks; one least window; `--coupling exact` needs no fields of its own | 5 | |

These looked as dispensable, and are not:

| Without | Effect |
|---|---|
| The limit on the next step's decrease in a solved level | +22% |
| Damping by the barrier; by the violation | +19%; +9% |
| A limit's crossing margin of `0.03√μ` | +9% |
| The late control of the proximal term | 0% in the first sweep, but +10% in the second, and Flat +27% |
| The discount of primal residuals at zero prices | +7% |
| The radius of feeders' buses | +1% in the first sweep, but +7% in the second |
| The barrier's rise | +6% |

The price radius costs PGLib 12% more iterations, and five times the radius saves 7% of them. Flat loses 17% and 9%, so it is unchanged.

## All deletions together

The parent bc76c7b against these changes, on unseen seeds: 700-707 at full scale, and nine others. Pairs are before and after.

| Workload | Solves | Mean cold | Mean warm | p95 | Failures |
|---|---|---|---|---|---|
| 2,400 generated feeders: own, zero and negative offers | 54 | 29.7, 29.2 | 19.8, 20.0 | 39, 38 | 0, 0 |
| The same at zero offers without secondary costs | 3 | 124, 157 | 117, 80 | | 0, 0 |
| 2,400 real feeders | 90 | 21.6, 24.2 | 13.4, 13.7 | 23, 26 | 0, 0 |
| 2,400 as found: outage, trip and peak | 60 | 45.4, 49.3 | 27.6, 27.4 | 60, 64 | 0, 0 |
| PGLib | 648 | 26.7, 25.7 | 14.5, 14.6 | 45, 41 | 0, 0 |
| Generated | 288 | 18.5, 17.4 | 10.8, 10.5 | 20, 18 | 0, 0 |
| Flat | 63 | 45.0, 49.0 | 33.8, 37.0 | 54, 62 | 0, 0 |
| Real; five more solves fail in both | 269 | 29.0, 27.6 | 14.4, 14.9 | 27, 30 | 0, 0 |
| Found | 259 | 32.2, 30.1 | 20.3, 16.1 | 45, 37 | 4, 0 |
| PGLib's 198 baselines; the maximum rose from 139 to 193 | 198 | 21.9, 21.6 | | | 0, 0 |

Two differences exceed twice their standard error: Found gains 8 ± 3%, and Flat loses 9 ± 4%.

## A fault that this exposed

One diagnosis test failed after the deletions, and three of 160 small infeasible solves failed before or after them, all with exclusive windows.
The least violation lets one feeder's violation grow, but that feeder's window held its bus to 10⁻⁴ pu per iteration. In the diagnosis,
a step may now double a violation. That made the rule for limits that hardly depend on the voltage unnecessary, which is the 44th field.
On 80 grids, the failures fell from 2 to 0, and the mean iterations from 26 to 21.

The search could then stop while the opposing feeder's voltage still differed from the bus's, so that its gradient showed no conflict.
It now waits for every feeder at a violated one's bus.

## After the coupling by the network's compliance

91eebd3 replaced the kink curvature, and removed the cause of many bad steps. The third sweep therefore switched off whole mechanisms
again. Three looked dispensable, and 21ade78 deleted them. **That was wrong, and is reverted.**

| Deleted | Sweep 1; 2 | Sweep 3 |
|---|---|---|
| Step rejection, with each feeder's copy of its previous state | −2%; +2% | −4% |
| The radius of feeders' buses | +1%; +7% | −1% |
| The radius of all voltages | −3%; +3% | 0%; PGLib +1% |

Without all three, on unseen seeds (1200-1204 at full scale, and nine others), no solve failed that had succeeded with them:

| Workload | Solves | Mean cold | Mean warm | p95 |
|---|---|---|---|---|
| 2,400 generated feeders | 18 | 22.0, 22.3 | 16.3, 16.1 | 28, 28 |
| The same at zero offers without secondary costs | 2 | 47, 45 | 32, 36 | |
| 2,400 real feeders | 32 | 19.5, 19.2 | 10.8, 10.7 | 19, 18 |
| 2,400 as found | 35 | 36.0, 31.7 | 18.5, 17.4 | 39, 32 |
| PGLib | 624 | 23.7, 23.9 | 14.7, 14.6 | 38, 39 |
| Generated | 280 | 15.9, 15.9 | 10.1, 10.2 | 16, 17 |
| Flat | 56 | 40.1, 37.9 | 29.1, 30.2 | 48, 44 |
| Real; two more solves fail in both | 257 | 25.2, 25.4 | 12.4, 12.4 | 27, 25 |
| Found; one more fails in both | 265 | 26.5, 26.8 | 13.5, 13.6 | 28, 30 |

`benchmarks.pglib` matches 198 of 198, in at most 93 iterations. Whole tap positions and bands depend on the path, so costs differ too: in Found,
50 solves are dearer by more than 10⁻⁴ and 22 are cheaper. A chain's solves share their taps, and other variants gave 47 to 43 and 46 to 59.

But no workload has a limit that is barely met. `infeasible --buses 300 --feeders 60 --defects threshold` has nine on seeds 241-243, and three became far worse.

| Feeder | With all three | Without them | Without rejection | Without the radius of feeders' buses |
|---|---|---|---|---|
| Seed 241, f0009 | 151 | Not converged in 591 | 148 | Stopped after 130 s |
| Seed 242, f0043 | 26 | 105 | 105 | 26 |
| Seed 243, f0028 | 47 | 121 | 47 | 47 |

A bisection over the solver's own results sets each limit, so it can differ between columns. The benchmark needs such a workload before the next attempt.

Two more candidates passed every small workload, and failed elsewhere. Test a deletion at full scale and on the largest networks.

| Without | Small workloads | Elsewhere |
|---|---|---|
| The price radius | PGLib −9%, Infeasible −12%, with feeders −2% | `case30000_goc__sad` ends 0.55% above its baseline, and `case24464_goc__api` takes 247 iterations instead of about 30 |
| The three rules for priced limits | Found: +7% for the costs, +2% for the barrier, +3% for the local steps | The cold start at 18:25 with 2,400 feeders exceeds 150 iterations on three seeds, against 48, 86 and 78 |

On the first of those seeds, five local steps take 47 iterations, or 123 with a rising barrier, or 73 with undivided costs. The 15 local
steps gain only 3-4% in each of three samples, two of which also lacked the price radius and the growing floor.

## The remaining mechanisms

`SolverOptions` has 100 fields, and 21 mechanisms alter a step; the aim was 100 and 15. The effect is on all chains with feeders in sweep 3,
unless stated. A dagger marks a rare variant, whose error is 4% overall and 6-14% in one workload.

| Mechanism | Without it |
|---|---|
| Overshoot of limits, in both stages | +640%, and a quarter of all chains fail. PGLib +7% |
| **Master:** the corrector | +11%†; PGLib +34% |
| Voltage windows | +8%; Found +13%, Infeasible +24% |
| The barrier's floor from the residuals | +7%†; Generated +18% |
| Its floor from `Δs·Δz` | Flat +29%†, and +33% in sweep 1 |
| Larger duals of blocking limits | Found +25%†; PGLib +16% |
| The final proximal term | Flat +45%†. Its late control alone: Flat +29% |
| Step rejection; the radius of feeders' buses; that of all voltages | Barely met limits take several times longer, or fail |
| The price radius | A PGLib baseline is missed |
| The inertia correction | Not run: the direction would be no descent direction |
| The move along negative curvature | Not run: [a result 3% above the minimum](nonconvexity.md) |
| **Feeders:** damping of the limits' curvature | +190%† |
| The elastic coupling | Not run as a whole. Without the shift of the marginal values +4%; without the gradient's cap 0% |
| The control radius | +4%†; +8% and +6% for its two parts in sweep 1 |
| Marginal values that stop short | +2%; Found +6% |
| The proximal floor that grows in a cycle | +1%; Real +6%. [One interval](degraded-results.md#what-stopped-the-as-found-day) took 298 iterations instead of 28 |
| The proximal floor `10√μ` | 0%† at `10⁻⁶√μ`. The inertia correction and the control radius multiply the weight, so it must be positive |
| The inertia correction | Not run, as above |
| Loads held on their edges | Not run: it defines stationarity at a kink |

The next candidates are the gradient's cap and one of the two proximal floors. Neither the cap nor the smaller floor was tried at full scale.

## After the ladder was replaced

At 451211c9, on the unseen seed 61002, with one variant per run. We stopped it after 873 of its runs, on 59 chains. A figure is the geometric mean of a chain's iterations over
the median of that chain's runs, with its standard error. Each has 15-28 PGLib chains, or 11-19 with feeders.

| Without | PGLib, % | With feeders, % | Failed chains |
|---|---|---|---|
| Local steps | 0 | +134 ± 13 | 0 |
| Overshoot | +7 ± 5 | +72 ± 12 | 9 |
| Damping | 0 | +32 ± 12 | 7 |
| Local sides | 0 | +21 ± 8 | 1 |
| The final proximal term | +1 | +8 ± 6 | 2 |
| The proximal floor; the elastic voltage | 0 | +8 ± 4; +9 ± 8 | 0 |
| Larger duals of blocking limits | +19 ± 4 | +3 ± 5 | 0 |
| Windows; the voltage radius; the control radius | 0; −1; 0 | +6 ± 7; +5 ± 4; +4 ± 4 | 0 |
| The raised barrier; the price discount; the radius of feeders' buses | +4 ± 6; 0; 0 | +3 ± 3; +1 ± 1; +1 ± 2 | 0 |
| Band revisions; trials of the sides; the search budget | 0 | 0 ± 4; −1 ± 1; 0 ± 1 | 0 |
| Cycle detection; smaller costs after a failure | 0 | −4 ± 3; −4 ± 3 | 0 |
| Step rejection | −3 ± 2 | −5 ± 3 | 0 |
| The barrier's floor from the residuals | −5 ± 2 | −1 ± 3 | 0 |
| The price radius | −11 ± 3 | +2 ± 4 | 0 |

**Nothing was deleted.** The last three cost iterations here, as they did before, and the table above has what fails or slows without each. These chains cannot judge the two rows before them: band revisions and
trials of the sides [lower the cost at full scale](local-decisions.md), which this benchmark does not score, and the others act only in a cycle, after a failure or beyond the budget.

`ablation stages` loses a fixture without `tightened`, `reweighted`, `loads_in_band`, `second_diagnosis` or `collapse_test`. The other four have inputs elsewhere:

| Stage | Needed by |
|---|---|
| The last mirrored searches | Three tests of `test_reactive_surplus.py` fail without them |
| `devices_held`, `devices_released` | Seed 0 of `stressed_feeders`, short and without `[shortage]`: three runs and the held one fail, and the released one converges. It is 1 of about 940 published solves |
| `tightened_cold` | [One feeder with a floating neutral](deleting-the-ladder.md#the-order-and-weights-of-the-runs). It never ran in those solves |

At the same commit, `infeasible --seed 61001` with 100 feeders named every cause and no bystander, but `generator_capacity` took 2.9 times its cold solve on a loaded machine.
`optimality` passed 39 of the seeds 61000-61039. The other result is 1.4·10⁻⁵ cheaper than Ipopt's from a cold start, and 1.2·10⁻⁹ cheaper than Ipopt's from that result, which exceeds the tolerance relative to its small controllable cost.

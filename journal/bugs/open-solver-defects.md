# Open defects of the solver: reruns and reproductions

**Found by** a reading of this journal's admitted failures, and by independent tests of the solver. None below is fixed. Most need a change of
the iteration, which must be compared at full scale first. The reruns used 09ab128.

## No longer shown

| Earlier failure | Rerun |
|---|---|
| MATPOWER's `case2848rte` and `case2868rte` | All 18 problems of each converge, cold and warm |
| `case13659pegase`; `case30000_goc` at negative offers | Both intervals converge, cold and warm, at seed 1. `case13659pegase` was run with its own offers only |
| `case1197` | `infeasible` by a surplus of 7 MW in all 18 problems. Ipopt agrees |
| Exclusive voltage windows at seed 545 | The right verdict in 32 iterations, with 300 buses and 60 feeders. Not rerun at full scale |
| The real day at `secondary_cost_scale = 0`, seed 41, until 03:00 | No run fails to converge. 02:00 and 02:05 are `infeasible` by their ramp limits, as on [other nights](../decisions/false-verdicts.md) |
| The optimality test's missing seed 4 | It matches Ipopt, and is in the test now |
| Feeders take the diagnosis's proximal weight as a sign of a stationary grid | Without that inference, 15 feasible cases and 15 infeasible ones have the same outcomes, and one takes one iteration less. The weight rises only while no violation remains |
| `--coupling exact` and `single-step` at full scale | At seed 28402, both publish a cold forecast and two more. `exact` takes 17, 15 and 11 iterations. `single-step` takes 76, 58 and 68, and abandons each warm start |
| A deficit that only a feeder of 3 to 10 kW removes, beyond its emergency limits | It is `infeasible` now that those limits are [constraints](../decisions/emergency-limits-as-constraints.md). An independent test had also lost 9 of 585 deficits of up to 100 kW, some within the emergency limits; 09ab128 lost 78. Those were not rerun |
| The price that differed with emergency limits | It is null now, and the test has that limit too |

## Reproduced

Each has a strict expected failure, in `tests/solver/test_known_*.py` unless its row names another file.

| Defect | What the reproduction showed |
|---|---|
| The edge of feasibility | [Mostly fixed](edge-of-feasibility.md). A generated grid of two feeders, seed 5, still fails at a feeder's threshold |
| Whole tap positions | 6 of 28 regulator chains fail, each only in the last 0.002 pu before fractional taps are infeasible. A beam 100 times as wide does not help seed 13. Whether positions exist there is unknown, so the test accepts a result or a verdict |
| A rated branch of 1e-8 pu or less | [Mostly fixed](rated-bus-tie.md) |
| A feeder without a power flow, with emergency limits | [Mostly fixed](collapsed-feeder-without-verdict.md) |
| An emergency excess is cheap | An overload beyond its emergency limit rises from 8.45 to 9.07 A to hold a normal voltage limit. That is the minimum of the documented cost. A gross emergency excess at ten times its price changes nothing. At 100 times, the current stays at 8.45 A; at 1,000 times, 84 MW of peaking plant runs for a 25 kVA transformer. Four times the price of a gross overload [tripled the iterations](../decisions/degraded-results.md#the-price-of-a-gross-overload) with 400 feeders, so the prices were kept. A discount of the emergency tier that is up to 128 times smaller changes nothing. These figures predate the [constraints](../decisions/emergency-limits-as-constraints.md), which bound the rise to 6% |
| A load without a power flow on either side of its jump | At a fixed bus voltage, the case fails the release check instead of getting a verdict |
| A run that ends at an [unstable power flow](unstable-power-flow-within-limits.md) | The same, for a load beside a large capacitor. At a collapse, the branch that a run reaches changes with 0.1% of the load, so that input has no test |
| A capability curve with a notch | The result costs 23% to 31% more than the dispatch beyond the notch, in 12 of 12 variants |
| A spent search budget | 5 of 36 warm results cost more than holding all devices, by up to 1.6e-5 of the total |
| A night with a reactive surplus and ramp limits | Two buses show it, in `tests/solver/test_surplus_with_ramps.py`. Each verdict is true, so a fix needs later intervals' forecasts |
| `generate --transmission` drops a load range | Only with an injected failure of one warm solve, in `tests/synthetic/test_feasibility.py` |

## Without a small reproduction

| Defect | Attempt |
|---|---|
| The as-found peak of seed 9211; the failures and dear cold starts on `case1803_snem`; slow intervals on `case4661_sdet`; five solves of the ablation | Not rerun: they need full scale, or grids and seeds that were not kept |
| `case_SyntheticUSA` is called infeasible | Still so, by 513 MW. No outside check exists |
| `generate --transmission` can write an infeasible forecast | All 64 forecasts of eight small congested or small-angle PGLib cases are published, at seed 41206 |
| A saddle point or false convergence passes the release check | Reasoned only; no input is known |

## Benchmarks after 7f9fbdb

These runs of 995c268 cover 4655823, ca83ab2, ce6560a and 7f9fbdb, on unseen seeds. Nothing failed, so nothing was compared with 09ab128.

| Benchmark | Outcome |
|---|---|
| `ablation` without variants, seeds 27101, 27104 and 27105 | None of 537 solves fails; at most 107 iterations |
| `convergence generated`, seed 27102 | 162 of 162 published with 40 and 420 feeders, and 27 of 27 with 2,400 feeders and three forecasts per scenario |
| `convergence pglib`, seed 27103, without Ipopt | None of 810 problems is missed; at most 322 iterations |
| `pglib` | 198 of 198 within 1e-4 of the published objective |

After the [change to the strict diagnosis](marginal-verdict-of-seed-9504.md), Ipopt disproves none of the 64 verdicts of `verdicts --max-buses 200`.
`infeasible --buses 300 --feeders 60 --seed 27106` names the planted cause in 9 of 10 cases. At the threshold of `f0007` it names only the transmission
network, as 09ab128 does. That is [fixed](marginal-feeder-omitted.md).

## Benchmarks after the confinement of loads

These runs of f628c1b also cover the further searches of a verdict. Their seeds are unseen.

| Benchmark | f628c1b | 09ab128 |
|---|---|---|
| `ablation` without variants, seed 28401 | None of 179 solves fails. Its real days take 890 iterations, and its as-found days 1,007 | None fails; 534 and 485 |
| `real_day --local --as-found --feeders 200`, seed 28407 | 288 of 288, with a median of 27 warm iterations. 241 need `loads_confined`, for a median of 7 iterations and at most 80 | 288 of 288, with 11 |
| The as-found day at full scale, seed 28301, four intervals each from 12:00 and 19:00 | 8 of 8, in 36 to 63 warm iterations and at most 144 cold. This ran before the release check became stricter | 8 of 8, in 14 to 34 and at most 50 |
| The real day at full scale, seed 28408 | 6 of 6 from 15:00; `loads_confined` takes up to 48 iterations. Started cold at 18:30, all nine intervals are `infeasible` by their tap move limits | Only 18:30 was run, with the same verdict |
| `convergence generated`, seed 28405, 40 and 420 feeders | 72 of 72 | The same |
| `convergence pglib`, seed 28406, up to 2,000 buses | None of 90 is missed | The same |
| `infeasible --buses 300 --feeders 60`, seed 28404 | Every cause and no bystander in all ten | The same in nine; `meshed` was not run |
| `verdicts --max-buses 200 --scales 0.35 0.55 1.25` | Ipopt agrees with all 17 verdicts | The same |
| `pglib` | 198 of 198 | Not run |
| `optimality`, 16 grids from seed 28410 | All pass | Not run |

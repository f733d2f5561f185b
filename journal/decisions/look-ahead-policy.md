# From a forecast's advisory intervals to the published result

The plan's solver has its own entries. This one is about what surrounds it. Every figure is one run on a busy machine.

## Reading `offset_minutes`

Each interval's table is merged with its predecessor's, and then goes through the binding interval's rules, so no rule exists twice.
An incremental reader would be faster, but each rule would need a second form. 2,400 feeders and 10,192 buses, on three cores:

| Table | Rows | Seconds |
|---|---|---|
| A row per load, without advisory intervals | 1.2M | 0.13 |
| Class rows only, in nine intervals | 22,000 | 0.2-0.3 |
| A row per load, and class rows in eight advisory intervals | 1.2M | 1.1-1.5 |
| A row per load in all nine | 10.7M | 2.1-2.5 |

A measurement in an advisory row is ignored with a warning, because whole tables per interval are an ordinary way to write a forecast.

## What is stored

The solver dispatches by the plan's offers, and the release check uses the forecast's own with the plan's ranges. The difference is subtracted from the
solver's objective, which the check recomputes. Folding the offers into the secondary costs, as first planned, would have put thousands of $/h into `secondary_cost`.
The terms are tied to the digests of model and forecast, so a replay with another table plans again.

The calibration of the reduced feeders is part of the leader's warm state. Without one, an unsecured solve provides it. Doing that in every case would need no
state, but would double the feeders' time.

## The as-found day in closed loop

`real_day --local --as-found --feeders 200 --look-ahead 60`, with forecast errors, against the same without a plan. Every forecast was published, with its plan.
At 200 feeders the day has no shortage, so the rows with the floor raise the load with `--load-floor 0.3`. Cost is `objective`, without penalties.

| Case, seed, hours | Shed MWh: without; with | Cost without, $ | Change, $ | Stored MWh at 19:00 |
|---|---|---|---|---|
| `case2000_goc`, 6121, 15-21 | 0.002; 0 | 2,758,607 | -62,829 | 48; 119 |
| `case10192_epigrids`, 6122, 17.5-20.5 | 0; 0 | 3,202,428 | **+277** | 189; 194 |
| The same with the floor | 23.6; 19.7 | 3,525,208 | -29 | 84; 176 |
| Seed 6123 with the floor | 23.9; **24.7** | 3,482,824 | -703 | 82; 87 |
| The same with `--forecast-error 0` | 23.9; 21.7 | 3,482,824 | +3,250 | 82; 161 |
| Seed 6125 with the floor | 0; 0 | 3,378,315 | -548 | 129; 167 |

**The target of less shedding and no more cost is missed in two of the five with forecast errors.** The first row's saving is no arbitrage: the cold start with a plan found a minimum that
was 11,000 $/h cheaper, and ramp limits kept both runs in theirs. Seed 6122 was used to find the next fault; 6123 and 6125 are unseen.
The advisory intervals of 6123 had 2-4% too little load and up to 10% too much wind from 18:30 on. With exact ones it saved 22,139 $ of penalties.
Only evenings were run, and the rows are of successive commits, since the plan's solver was still changing.

### Ranges imposed the plan's errors

Seed 6122 first cost 6,937 $ more with a plan. Under emergency limits the plan had no voltage windows, so in a congested area it dispatched units 100 MW
away from the exact solve, and its ranges held the binding case there. The first guess, a crossing to another minimum at 18:35, was wrong.
Cost above the run without a plan, from 18:40 to 19:20:

| Variant | $ | Stored MWh at the end; 87 without a plan |
|---|---|---|
| Ranges, no windows | +2,474 | 88 |
| No ranges | +826 | 91 |
| No ranges, and ramp offers a tenth as steep | +383 | 95 |
| Ranges and hard windows | +657 | 99 |
| **Ranges and priced windows** | +164 | 112 |
| Priced windows, and flatter offers with ranges; with wider ones; without | +154; +160; +170 | 112-113 |

Without ranges, a night's dispatch falls back into the minimum that it has just left, so they stay.

### Planning between forecasts

`benchmarks.alternatives.early_plan` gives each case the plan of the previous forecast, which could be ready before the case arrives. On seed 6121, before
the windows, it cost 1,570 $ (0.06%) more than planning after submission, and its binding solves took 23.6 iterations on average instead of 14.4.
One took 599 iterations and two failed runs. Such a plan also knows no trip. So the plan follows the submission.

The time between forecasts serves late plans instead. At full scale with security, the first plan missed its limit and left no warm start, so the next ones were
cold and late too. The leader now finishes a late plan after publication. That has a test on a small cluster, and has not been measured at full scale.

## When the plan is dropped

| Rule | Reason |
|---|---|
| A timeout on the event loop, besides the check between iterations | The plan or the feeders' reduction may hang |
| The plan leaves twice the last binding solve's time | A fixed share of the deadline would lose a slow interval |
| No plan after two interrupted starts | It may be what ends the coordinator |
| An infeasible case first loses only the ranges | Losing the offers too undid a night's crossing |
| Generators' terms are dropped if they may have shed load | A forecast collapse of the load made a two-bus case shed 74 MW to ramp down in time |

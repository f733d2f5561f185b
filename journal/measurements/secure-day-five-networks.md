# The secure day on five networks: 808a3c9c

    python -m testbed.real_day GRID --case CASE --feeders 2400 --seed 64219 --as-found --security --reserves --interfaces
    python -m benchmarks.time_breakdown GRID --hours 16.75-17.1 --look-ahead 60 --contributions 100
    python -m benchmarks.real_day --secure --grid-dir GRID --hours 16.75-17.1

Each run starts cold, with 32 workers on an idle machine with 32 virtual AMD EPYC cores. The seed was not used in development, and neither were `case9241_pegase` and `case10480_goc`.
A generator trips at 17:00, unannounced. Costs are in $/h, with penalties. Both commits ran under the benchmark of the later one, each in its own closed loop, so only their cold forecasts have equal inputs.

## `case10192_epigrids`

Two alternating runs of each commit; there was no time for the usual third. Every result is whole, and has no outage without a power flow. Each commit's costs were equal in both runs.

| Forecast | b9ffad89, s | 808a3c9c, s | Iterations of the published solve | Cost: b9ffad89; 808a3c9c | Change of cost |
|---|---|---|---|---|---|
| 16:45, cold | 40.0, 41.1 | 28.8, 27.2 | 74; 33 | 982,296; 973,230 | -0.9% |
| 16:50 | 12.6, 12.6 | 12.7, 13.3 | 27; 48 | 1,000,690; 995,375 | -0.5% |
| 16:55 | 13.5, 14.1 | 11.3, 11.2 | 33; 24 | 1,024,927; 1,021,797 | -0.3% |
| 17:00 | 10.2, 10.4 | 13.9, 13.6 | 21; 52 | 1,055,400; 1,054,034 | -0.1% |

**A cold forecast takes 0.69 of b9ffad89's time, and a warm one 1.04.** Before the speed work, [those ratios were 1.43 and 1.54](one-deadline.md#the-cost-of-the-fixes-in-the-morning), on other forecasts.
A warm interval takes 268 core-seconds instead of 288. A warm solve takes more iterations than at b9ffad89 in two of the three, and the cause was not traced.

## The harder networks

One run of each commit. The runs of b9ffad89 were earlier and on other machines of the same kind, so **they give paired costs, but no reliable ratio of times.**
b9ffad89 had a deadline of 2,000 s on the two networks that were not used in development, and of 90 s on `case19402_goc`. On `case9241_pegase`, its cores waited for their host for 9% of their CPU time.
It was not run on `case13659_pegase`, where it missed every deadline on another seed.

| Network | Forecast | Latency, s | It lacks | Rounds of steps | Cost | Shed, MW | Without a power flow | b9ffad89: s; cost; without a power flow | Change of cost |
|---|---|---|---|---|---|---|---|---|---|
| `case9241_pegase` | 16:45, cold | 73.3 | | 256 | 2,958,154 | 0 | 5 | 142.8; 3,022,037; 5 | -2.1% |
| | 16:50 | 20.4 | | 76 | 3,001,183 | 0 | 5 | 61.7; 3,032,068; 5 | -1.0% |
| | 16:55 | 15.7 | | 59 | 3,114,770 | 0 | 5 | 51.9; 3,088,311; 5 | **+0.9%** |
| | 17:00 | 15.9 | | 57 | 3,177,427 | 0 | 5 | Not run | |
| `case10480_goc` | 16:45, cold | 85.8 | Its plan and N-1 limits; cut short | 84 | 2,054,581 | 0 | **1,340** | 264.6; 1,623,255; 522 | **+27%** |
| | 16:50 | 85.2 | | 102 | 1,673,069 | 0 | 3 | Not finished | |
| | 16:55 | 63.1 | | 182 | 1,670,246 | 0 | 3 | Not run | |
| | 17:00 | 52.6 | | 188 | 1,728,239 | 0 | 3 | Not run | |
| `case13659_pegase` | 16:45, cold | 85.8 | Its plan and N-1 limits; cut short | 255 | 11,059,034 | 0.5 | 6 | | |
| | 16:50 | 52.6 | Its plan | 129 | 5,399,387 | 44.1 | 2 | | |
| | 16:55 | 69.6 | Its plan | 244 | 5,330,748 | 22.3 | 2 | | |
| | 17:00 | 44.7 | | 98 | 5,723,537 | 0.2 | 2 | | |
| `case19402_goc` | 16:45, cold | 85.7 | The end of its solve | 167 | 3,396,644 | 13.7 | 3 | 85.8; 3,516,879; 4 | -3.4% |
| | 16:50 | 37.9 | | 90 | 3,418,555 | 11.1 | 3 | Missed | |
| | 16:55 | 16.9 | | 29 | 3,439,597 | 11.2 | 3 | 57.4; 3,501,079; 4 | -1.8% |
| | 17:00 | 24.6 | | 59 | 3,490,858 | 11.3 | 3 | Not run | |

Two cold results have unpriced excesses: 4,265 overloads and 417 voltages on `case13659_pegase`, and 32 and 22 on `case10480_goc`.
The latter is the unsecured optimum, which explains its cost. Its screenings took the last 57 s, at 13 s for each complete one, against 4-7 s in the last two forecasts.
Its 1,340 outages without a power flow are the likely cause. b9ffad89 had none where it published, and shed 6 MW on `case19402_goc`.
The increase at 16:55 on `case9241_pegase` is 39,890 $/h of penalties, less 13,431 of the objective. **Its cause was not traced.**

The work after a publication took 2-6 s, and 12-16 s after those two cold results. The next forecast waited for it.

## Not measured at this commit

The as-found and generated days, the evening peak, and the CPU time of a screened outage.

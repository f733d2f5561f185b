# The secure day on five networks: 808a3c9c

    python -m testbed.real_day GRID --case CASE --feeders 2400 --seed 64219 --as-found --security --reserves --interfaces
    python -m benchmarks.time_breakdown GRID --hours 16.75-17.1 --look-ahead 60 --contributions 100
    python -m benchmarks.real_day --secure --grid-dir GRID --hours 16.75-17.1

Each run starts cold, with 32 workers on an idle machine with 32 virtual AMD EPYC cores. The seed was not used in development, and neither were `case9241_pegase` and `case10480_goc`.
A generator trips at 17:00, unannounced. Costs are in $/h, with penalties. Both commits ran under the benchmark of the later one, each in its own closed loop, so only their cold forecasts have equal inputs.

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
| `case13659_pegase` | 16:45, cold | 85.8 | Its plan and N-1 limits; cut short | 255 | 11,059,034 | 0.5 | 6 | | |
| | 16:50 | 52.6 | Its plan | 129 | 5,399,387 | 44.1 | 2 | | |
| | 16:55 | 69.6 | Its plan | 244 | 5,330,748 | 22.3 | 2 | | |
| | 17:00 | 44.7 | | 98 | 5,723,537 | 0.2 | 2 | | |
| `case19402_goc` | 16:45, cold | 85.7 | The end of its solve | 167 | 3,396,644 | 13.7 | 3 | 85.8; 3,516,879; 4 | -3.4% |
| | 16:50 | 37.9 | | 90 | 3,418,555 | 11.1 | 3 | Missed | |
| | 16:55 | 16.9 | | 29 | 3,439,597 | 11.2 | 3 | 57.4; 3,501,079; 4 | -1.8% |
| | 17:00 | 24.6 | | 59 | 3,490,858 | 11.3 | 3 | Not run | |

Only the cold result of `case13659_pegase` has unpriced excesses: 4,265 overloads and 417 voltages. b9ffad89 had none where it published, and shed 6 MW on `case19402_goc`.
The increase at 16:55 on `case9241_pegase` is 39,890 $/h of penalties, less 13,431 of the objective. **Its cause was not traced.**

The work after a publication took 2-6 s, and 16 s after that cold result. The next forecast waited for it.
